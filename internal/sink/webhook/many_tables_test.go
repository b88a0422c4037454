package webhook

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestAListOfTablesIsEncodedOneRequestAtATime(t *testing.T) {
	const count, bytesEach = 1000, 32 << 10
	allocated := func() uint64 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.TotalAlloc
	}
	byFirstRequest := sync.OnceValue(allocated)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.ContentLength > bytesEach {
			byFirstRequest()
		}
	}))
	t.Cleanup(server.Close)
	part := sinktest.Part(1)
	part.Tables = true
	w := sinktest.Open(t, sinktest.Parse(t, Parse, server.URL+"?batch-bytes=128KiB"), destination.Environment{}, part).(destination.TableWriter)

	tables, comment := make([]*fairfeedv1.Table, count), strings.Repeat("x", bytesEach)
	for i := range tables {
		tables[i] = sinktest.Table(int64(i+1), "t")
		tables[i].Comment = comment
	}
	before := allocated()
	must(t, w.Define(sinktest.Listing(tables...)))
	if took := byFirstRequest() - before; took > count*bytesEach/2 {
		t.Errorf("it took %d bytes to make the first request", took)
	}
}
