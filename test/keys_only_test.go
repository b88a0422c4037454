package test

import (
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestNoValueOfAKeysOnlySubscriptionLeavesByAnyInterface(t *testing.T) {
	sh := newShell(t)
	testtool.Find(t, "curl")
	sh.ok(`put bare/1 paid
		fairfeed subscription create bare --prefix bare/ --keys-only
		fairfeed subscription create beside-bare --prefix bare/ --previous-values
		put bare/1 shipped; put bare/2 paid
		printf 'name: bare\nprefixes: bare/\nkeys_only: yes\n' >bare.yaml; fairfeed subscription create --file bare.yaml
		fairfeed subscription describe bare | grep 'Keys only: *yes'
		(! fairfeed subscription create bare --prefix bare/) 2>&1 | grep 'differs in keys_only'
		(! fairfeed subscription create both --prefix bare/ --keys-only --previous-values) 2>&1 | grep 'drop one of them'`)
	sh.equals(`fairfeed consume bare --until now | cut -f3-`, "snapshot\tbare/1\nput\tbare/1\nput\tbare/2")
	sh.equals(`fairfeed consume beside-bare --until now | cut -f5`, "paid\nshipped\npaid")
	if lines := sh.ok(`fairfeed consume bare --until now --json --transactions`); strings.Count(lines, `"key"`) != 3 || strings.Contains(lines, "value") {
		t.Errorf("consume printed %s", lines)
	}
	events := sh.ok(`(curl -sN "http://${FAIRFEED_SERVER%%,*}/v1/subscriptions/bare/events" || true) | sed /YmFyZS8y/q | tr -d ' '`)
	if !strings.Contains(events, `"keys_only":true`) || strings.Count(events, `"value":"","previous_value":""`) != 3 {
		t.Errorf("HTTP gave %s", events)
	}

	address := strings.TrimSpace(sh.ok(`echo "${FAIRFEED_SERVER%%,*}"`))
	api, err := client.New(client.Config{Addrs: []string{address}})
	check(t, err)
	defer api.Close()
	stream, err := api.Subscribe(t.Context(), "bare", client.Options{Peek: true})
	check(t, err)
	defer stream.Close()
	if opened, err := stream.Next(t.Context()); err != nil || !opened.KeysOnly {
		t.Errorf("the Go client got %+v, and error %v", opened, err)
	}
	sh.ok(`for name in bare beside-bare; do fairfeed subscription delete $name --force; done`)
}
