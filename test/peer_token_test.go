package test

import (
	"net"
	"testing"
)

func TestThePeerTokenSubscribesOnlyForSinks(t *testing.T) {
	t.Parallel()
	sh := (&lab{bin: demo.bin}).shell(t)
	pd, _ := startStoreBehind(t, 0, func(net.Listener, string) {})
	sh.env = append(sh.env, "FAIRFEED_TOKEN=the-administrators-token")
	sh.ok(`printf 'peer the-token-of-peers\nadmin %s\n' $FAIRFEED_TOKEN > access.txt`)
	_, puller := startServer(sh, `fairfeed serve --pd `+pd+` --listen 127.0.0.1:0 --data-dir data --sink-dir . --access-file access.txt`)
	sh.ok(`fairfeed subscription create orders --table 'shop.*' --columns '!card' -s ` + puller)
	sh.ok(`timeout 120 fairfeed subscription create lake --table 'shop.*' --columns '!card' --sink 'file:lake?flush-interval=200ms&idle-interval=1s' --wait -s ` + puller)
	sh.ok(`timeout 120 fairfeed subscription verify lake -s ` + puller)
	sh.prints(`curl -s -m 60 -H 'authorization: Bearer the-token-of-peers' http://`+puller+`/v1/subscriptions/orders/events`, "only to a subscription that has a sink")
}
