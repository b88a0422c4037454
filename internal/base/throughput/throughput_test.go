package throughput

import (
	"maps"
	"strconv"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// scrape returns each subscription's count, and the total under "".
func scrape(t *testing.T, registry *prometheus.Registry) map[string]float64 {
	t.Helper()
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	counts := make(map[string]float64)
	for _, family := range families {
		for _, metric := range family.Metric {
			name := ""
			for _, label := range metric.Label {
				name = label.GetValue()
			}
			counts[name] = metric.Counter.GetValue()
		}
	}
	return counts
}

func TestASeriesLastsWhileAnyStreamIsOpenAndTheTotalOutlastsIt(t *testing.T) {
	registry := prometheus.NewPedanticRegistry()
	counter := NewCounter(registry, "rows_total", "Rows.")
	first, second, other := counter.Open("a"), counter.Open("a"), counter.Open("b")
	first.Add(1)
	second.Add(2)
	other.Add(4)
	first.Close()
	if got := scrape(t, registry); !maps.Equal(got, map[string]float64{"": 7, "a": 3, "b": 4}) {
		t.Errorf("with one stream of a left: %v", got)
	}
	second.Close()
	if got := scrape(t, registry); !maps.Equal(got, map[string]float64{"": 7, "b": 4}) {
		t.Errorf("with none: %v", got)
	}
}

func TestAScrapeKeepsTheLargest(t *testing.T) {
	registry := prometheus.NewPedanticRegistry()
	counter := NewCounter(registry, "rows_total", "Rows.")
	for n := 1; n <= MaxLabelled+10; n++ {
		counter.Open(strconv.Itoa(n)).Add(n)
	}
	if got := scrape(t, registry); len(got) != MaxLabelled+1 || got["10"] != 0 || got["11"] != 11 {
		t.Errorf("%d series, with %v for the tenth smallest and %v for the next", len(got), got["10"], got["11"])
	}
}
