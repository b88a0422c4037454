package sinks

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Opening a pipe that nobody writes to hangs, as any call does on a mount whose server is gone.
func TestAFolderThatHangsIsReportedAndKeepsNoProcessFromExiting(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{"writes=[]"})
	host := r.addHost("--sinks=only")
	r.create("shop", "file:shop?"+quickFiles)
	r.awaitDelivery("shop")
	pipe := filepath.Join(r.dir, "pipe")
	check(syscall.Mkfifo(pipe, 0o600))
	check(os.Rename(pipe, filepath.Join(r.fileDir, "shop", "_fairfeed-place")))
	r.put("shop/1", "v")
	r.awaitReason("shop", fairfeedv1.Subscription_RUNNING, "waiting for the file system")
	r.fails("no answer within", "subscription", "update", "shop", "--sink", "file:shop?"+quickFiles, "--timeout", "1m")
	paused := time.Now()
	r.run("subscription", "pause", "shop")
	r.await("the part to be left behind", func() bool { return r.describe("shop").Parts[0].Sink.GetRunner() == "" })
	if waited := time.Since(paused); waited < 4*time.Second {
		t.Errorf("%s after a pause, the status names no runner of a part that may still write", waited)
	}
	r.run("subscription", "resume", "shop")
	r.await("the part to run again", func() bool { return r.describe("shop").Parts[0].Sink.GetRunner() != "" })
	host.process().Terminate()
	r.await("the process to exit", func() bool { return !host.process().Running() })
}
