package test

import (
	"net"
	"testing"
)

func TestACreateWhoseStreamsCannotFitIsRefused(t *testing.T) {
	t.Parallel()
	sh := (&lab{bin: demo.bin}).shell(t)
	pd, _ := startStoreBehind(t, 0, func(net.Listener, string) {})
	_, puller := startServer(sh, `fairfeed serve --pd `+pd+` --listen 127.0.0.1:0 --data-dir data --memory-limit 256MiB`)
	create := `fairfeed subscription create some --table 'shop.*' --where "id IN ($(seq -s , 20000))" -s ` + puller
	sh.fails(create+` --parts 100`, "--memory-limit")
	sh.ok(create + ` --parts 4`)
}
