package test

import (
	"bytes"
	"fmt"
	"net"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/writer"
)

func TestMemoryLimitHoldsAgainstStalledReadersAndLargeRequests(t *testing.T) {
	const limitMiB, readers, rows = 256, 400, 150
	testtool.Find(t, "curl")
	store := newLab(t)
	sh := store.shell(t)
	// The lab's own puller has half of the slices, so this one both serves and relays.
	puller := sh.start(fmt.Sprintf(`exec fairfeed serve --pd %s --listen 127.0.0.1:0 --data-dir data --memory-limit %dMiB`, store.pd, limitMiB))
	puller.await("msg=serving")
	address := servingLine.FindStringSubmatch(puller.stderr.String())[1]
	sh.env = append(sh.env, "FAIRFEED_SERVER="+address)
	checkPeak := func(after string) {
		t.Helper()
		if peak := puller.Usage().PeakRSSBytes >> 20; peak == 0 || peak > limitMiB {
			t.Errorf("after %s, the peak is %d MiB of %d", after, peak, limitMiB)
		}
	}

	sh.ok(`fairfeed subscription create big --prefix big/ --snapshot=no`)
	healthy := sh.start(`fairfeed consume big --gateway --watermarks | stdbuf -oL cut -f3,4`)
	healthy.await("watermark")
	for range readers {
		reader, err := net.Dial("tcp", address)
		check(t, err)
		t.Cleanup(func() { _ = reader.Close() })
		check(t, reader.(*net.TCPConn).SetReadBuffer(4<<10))
		fmt.Fprintf(reader, "GET /v1/subscriptions/big/events HTTP/1.1\r\nHost: %s\r\n\r\n", address)
	}
	for i := range rows {
		_, err := writer.Put(t.Context(), store.pd, fmt.Appendf(nil, "big/%d.", i), bytes.Repeat([]byte("v"), 100_000))
		check(t, err)
	}
	for i := range rows {
		healthy.await(fmt.Sprintf("big/%d.", i))
	}
	checkPeak("readers that never read")

	sh.prints(`{ printf '{"name":"x","ranges":['; { yes '{},' || true; } | head -n 8000000 | tr -d '\n'; printf '{}]}'; } > body
		curl -sS "http://$FAIRFEED_SERVER/v1/subscriptions" -d @body`, "--memory-limit")
	sh.fails(`{ echo 'prefixes:'; seq -f '- p%06.0f/' 600000; } | fairfeed subscription create many --file -`, "--memory-limit")
	checkPeak("requests of a few bytes for each of their ranges")
}
