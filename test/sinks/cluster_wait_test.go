package sinks

import "testing"

func TestAClusterIsNotSettledOnceTheProcessOfASinkIsKilled(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{"writes=[]"})
	host := r.addHost("--sinks=only")
	r.create("shop", "file:shop?"+quickFiles)
	r.awaitDelivery("shop")
	r.run("cluster", "wait", "--limit", "2m")
	host.process().Kill()
	r.await("the process to exit", func() bool { return !host.process().Running() })
	r.fails("has not settled", "cluster", "wait", "--limit", "1ms")
	host.start()
	r.run("cluster", "wait", "--limit", "2m")
}
