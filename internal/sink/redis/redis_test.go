package redis

import (
	"net/url"
	"regexp"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestAWrongURIIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"redis://?del=a:{id}":              "no host",
		"redis://h/x?del=a:{id}":           "number of a database",
		"redis://h/-1?del=a:{id}":          "number of a database",
		"redis://h":                        "either del=",
		"redis://h?del=a:{id}&set=a:{id}":  "either del=",
		"redis://h?del=a:{id":              "braces",
		"redis://h?del=a:{}{id}":           "braces",
		"redis://h?del={table}":            "needs {key} or a column",
		"redis://h?del={id}:a":             "must begin with",
		"redis://h?set={table}{id}":        "two rows one key",
		"redis://h?set=a:{x}-{y}":          "two rows one key",
		"redis://h?set=a:{key}:{key}":      "two rows one key",
		"redis://u@h?set=a:{key}":          "needs password",
		"redis://h?set=a:{id}&ca=secret:a": "need rediss://",
	} {
		uri, err := url.Parse(text)
		sinktest.Must(t, err)
		params := destination.NewParams(uri.RawQuery)
		if _, err = Parse(uri, params); err == nil {
			err = params.Err()
		}
		sinktest.Fails(t, err, want)
	}
}

func TestAPatternMakesKeysThatOnlyItsPlaceHas(t *testing.T) {
	byID := &addressed.Table{Table: sinktest.Table(5, "a.b"), KeyColumns: []int{0}}
	byBoth := &addressed.Table{Table: sinktest.Table(5, "t:1"), KeyColumns: []int{1, 0}}
	keyless := &addressed.Table{Table: sinktest.Table(5, "t")}
	own := &addressed.Table{Table: &fairfeedv1.Table{Name: "fairfeed", Columns: byID.Columns}, KeyColumns: []int{0}}
	stored := sinktest.Row(5, -7, "50%:x", 1)
	values, _, err := byID.Decode(new(row.Buffer), &stored)
	sinktest.Must(t, err)
	for _, test := range []struct {
		param         string
		table         *addressed.Table
		want, foreign string
	}{
		{"del={table}:{id}", byID, "a.b:-7", "a.b:7:sessions"},
		{"del={schema}.{table}:{ID}", byID, "shop.a.b:-7", "shop.axb:7"},
		{"del=by:{note}/{id}", byID, "by:50%:x/-7", "by:x/y"},
		{"set={table}:{key}", byBoth, "t%3A1:50%25%3Ax:-7", ""},
		{"set=k{id}:{note}:{table}", byBoth, "k-7:50%25%3Ax:t%3A1", ""},
		{"set={table}:{key}", keyless, "t:7480000000000000055f727ffffffffffffff9", ""},
		{"set={table}:{id}", byBoth, "columns of the table's primary key", ""},
		{"set={table}:{id}", keyless, "columns of the table's primary key", ""},
		{"del={table}:{other}", byID, "no such column", ""},
		{"del={table}:{id}", own, "kept for the sink's own", ""},
	} {
		mode, text, _ := strings.Cut(test.param, "=")
		p, err := parsePattern(text, mode == "del")
		sinktest.Must(t, err)
		l, err := p.Layout(test.table)
		if err != nil {
			sinktest.Fails(t, err, test.want)
			continue
		}
		if key, _ := l.AppendKey(nil, stored.Key, values); string(key) != test.want {
			t.Errorf("%s makes %q, want %q", test.param, key, test.want)
		}
		if mode == "del" {
			if place := regexp.MustCompile("^" + l.Place() + "$"); !place.MatchString(test.want) || place.MatchString(test.foreign) {
				t.Errorf("%s sweeps %s", test.param, place)
			}
		}
	}
}

func TestAMovedRowGetsTheKeyThatItsTableGivesIt(t *testing.T) {
	stored := sinktest.Row(5, 7, "*:a", 1)
	for text, wantAside := range map[string]string{
		"{table}:{key}": "log_x:*%3Aa:7", "{schema}_{table}.v1:{note}:{id}": "shop_log.v1:_x_*%3Aa:7", "k{id}:{table}:{note}:z": "k_x_7:log:*%3Aa:z",
		"orders:{key}": "orders:_x_*%3Aa:7",
	} {
		p, err := parsePattern(text, false)
		sinktest.Must(t, err)
		under := func(name string) (place, key string) {
			table := &addressed.Table{Table: sinktest.Table(5, name), KeyColumns: []int{1, 0}}
			values, _, err := table.Decode(new(row.Buffer), &stored)
			sinktest.Must(t, err)
			l, err := p.Layout(table)
			sinktest.Must(t, err)
			spelled, _ := l.AppendKey(nil, stored.Key, values)
			return l.Place(), string(spelled)
		}
		place, key := under("log")
		aside := (&rowStore{store: &store{server: &server{pattern: p}}}).Aside(place, "_x")
		if key, err = rekey(key, place, aside); key != wantAside {
			t.Errorf("%s sets a row aside as %q: %v", text, key, err)
		}
		place = aside
		for _, name := range []string{"old_log", "a*:b", "*", "log"} {
			next, want := under(name)
			if key, err = rekey(key, place, next); key != want {
				t.Errorf("%s moves a row to %q, want %q: %v", text, key, want, err)
			}
			place = next
		}
	}
}
