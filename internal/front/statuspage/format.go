package statuspage

import (
	"fmt"
	"html/template"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const maxKeyBytes = 48

var formats = template.FuncMap{
	"chart":             newChart,
	"pullerState":       monitor.PullerState,
	"pullerTroubles":    monitor.PullerTroubles,
	"protection":        monitor.Protection,
	"clusterProtection": monitor.ClusterProtection,
	"standbyShortages":  monitor.StandbyShortages,
	"sizing":            monitor.Sizing,
	"resources":         resources,
	"percent":           func(share float64) string { return fmt.Sprintf("%d%%", int(100*share)) },
	"sinkState":         monitor.SinkState,
	"seconds":           seconds,
	"estimate":          estimate,
	"lag":               func(now, ts uint64) string { return seconds(monitor.Lag(now, ts)) },
	"count":             func(n uint64) string { return humanize.Comma(int64(n)) },
	"rate":              func(n float64) string { return humanize.Comma(int64(n)) },
	"bytes":             humanize.IBytes,
	"clock":             clock,
	"storeTime":         func(ts uint64) string { return clock(tso.Time(ts)) },
	"keyRange":          keyRange,
	"some":              monitor.Some,
	"message":           func(err error) string { return status.Convert(err).Message() },
}

// resources returns those that have a column in the table of pullers.
func resources(room *fairfeedv1.Headroom) []monitor.Resource {
	return []monitor.Resource{monitor.ResourceOf(room, capacity.InboundLink), monitor.ResourceOf(room, capacity.OutboundLink), monitor.ResourceOf(room, capacity.CPU)}
}

// seconds shows a dash for a negative, which is unknown.
func seconds(s float64) string {
	switch {
	case s < 0:
		return "–"
	case s < 10:
		return fmt.Sprintf("%.2f s", s)
	case s < 120:
		return fmt.Sprintf("%.0f s", s)
	case s < 2*time.Hour.Seconds():
		return fmt.Sprintf("%.0f min", s/60)
	}
	return fmt.Sprintf("%.1f h", s/3600)
}

func clock(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") }

func keyRange(r *fairfeedv1.KeyRange) string {
	if len(r.GetEnd()) == 0 {
		return key(r.GetStart()) + " to the end"
	}
	return key(r.GetStart()) + " to " + key(r.GetEnd())
}

func key(k []byte) string {
	if len(k) > maxKeyBytes {
		return strconv.Quote(string(k[:maxKeyBytes])) + "…"
	}
	return strconv.Quote(string(k))
}

// estimate claims no more precision than a second.
func estimate(s float64) string { return strings.Replace(seconds(math.Ceil(s)), ".00", "", 1) }
