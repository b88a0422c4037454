package test

import (
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/proc"
)

func TestASinkProcessFindsAPullerThatServesIt(t *testing.T) {
	t.Parallel()
	sh := (&lab{bin: demo.bin}).shell(t)
	pd, _ := startStoreBehind(t, 0, func(net.Listener, string) {})
	addresses := []string{proc.NewAddress(), proc.NewAddress(), proc.NewAddress()}
	slices.Sort(addresses) // A sink asks the lowest first.
	stale, first, second := addresses[0], addresses[1], addresses[2]
	sh.env = append(sh.env, "FAIRFEED_TOKEN=the-administrators-token")
	sh.ok(`for age in old new; do printf 'peer the-%s-token-of-peers\nadmin %s\n' $age $FAIRFEED_TOKEN > $age.txt; done`)
	serve := func(address, sinks, access string) *job {
		process := sh.start(fmt.Sprintf(`exec fairfeed serve --pd %s --listen %s --data-dir data-%[2]s --sink-dir . --sinks=%s --access-file %s`, pd, address, sinks, access))
		process.await("msg=serving")
		return process
	}
	puller := serve(first, "none", "new.txt")
	host := serve(proc.NewAddress(), "only", "new.txt")
	deliver := func(key string) {
		sh.ok("command fairfeed-lab put --pd " + pd + " " + key + " value")
		host.until("delivered "+key, func() bool { return sh.ok(`grep -rls `+key+` copy || true`) != "" })
	}
	sh.ok(`until fairfeed subscription create copy --prefix o/ --sink 'file:copy?key-format=text&flush-interval=100ms' -s ` + first + `; do sleep 0.2; done`)
	deliver("o/first")

	puller.Terminate()
	puller.succeeds()
	host.await("no puller serves it")
	serve(second, "none", "new.txt")
	deliver("o/replaced")

	serve(stale, "none", "old.txt")
	host.Terminate()
	host.succeeds()
	host = serve(proc.NewAddress(), "only", "new.txt")
	deliver("o/beside-a-stale-puller")
}
