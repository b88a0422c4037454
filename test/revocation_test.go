package test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// Each stream spans two pullers.
func TestNoRowOutlivesARevokedToken(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "curl")
	pd, _ := startStoreBehind(t, 0, func(net.Listener, string) {})
	sh := (&lab{bin: demo.bin, pd: pd}).shell(t)
	sh.env = append(sh.env, "FAIRFEED_TOKEN=the-administrators-token")
	sh.ok(`printf 'peer the-token-of-peers\nadmin %s\nconsumer the-consumers-token s*\n' $FAIRFEED_TOKEN | tee a.txt > b.txt`)
	serve := func(name string) (*job, string) {
		return startServer(sh, fmt.Sprintf(`fairfeed serve --pd %s --listen 127.0.0.1:0 --data-dir %s --access-file %[2]s.txt`, pd, name))
	}
	first, address := serve("a")
	second, other := serve("b")
	_, gateway := startGateway(sh, address+","+other, "")
	sh.env = append(sh.env, "FAIRFEED_SERVER="+address)

	const consume, curl = `FAIRFEED_TOKEN=the-consumers-token fairfeed consume $n `, `curl -sSN -X POST -H 'authorization: Bearer the-consumers-token' http://`
	var streams []*job
	for i, read := range []string{
		consume, consume + "--ack", consume + "--ack --gateway", curl + address + "/v1/subscriptions/$n/events", curl + gateway + "/v1/subscriptions/$n/events",
	} {
		sh.ok(fmt.Sprintf(`fairfeed subscription create s%d --range .. --start now`, i))
		streams = append(streams, sh.start(fmt.Sprintf("n=s%d; %s", i, read)))
	}
	has := func(stream *job, text, encoded string) bool {
		return strings.Contains(stream.stdout.String(), text) || strings.Contains(stream.stdout.String(), encoded)
	}
	sh.ok(`put a1 before; put z1 before`)
	for _, stream := range streams {
		stream.until("a row", func() bool { return has(stream, "before", "YmVmb3Jl") })
	}

	sh.ok(`for file in a b; do sed /^consumer/d $file.txt > next; mv next $file.txt; done`)
	first.await("reloaded credentials")
	second.await("reloaded credentials")
	sh.ok(`put a2 secret; put z2 secret`)
	for _, stream := range streams {
		stream.wait()
		if output := stream.stdout.String() + stream.stderr.String(); has(stream, "secret", "c2VjcmV0") || !strings.Contains(output, "revoked") {
			t.Errorf("%s", stream)
		}
	}
}
