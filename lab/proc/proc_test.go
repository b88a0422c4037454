package proc

import (
	"os/exec"
	"testing"
)

func TestOnlyAnExitThatNobodyAskedForIsReported(t *testing.T) {
	killed, err := Start(exec.Command("sleep", "600"))
	if err != nil {
		t.Fatal(err)
	}
	killed.Pause()
	killed.Kill()
	if killed.Running() || killed.Unprompted() != nil {
		t.Errorf("a killed process: running %v, unprompted %v", killed.Running(), killed.Unprompted())
	}

	crashed, err := Start(exec.Command("false"))
	if err != nil {
		t.Fatal(err)
	}
	<-crashed.Done()
	crashed.Kill()
	if crashed.Unprompted() == nil {
		t.Error("a late kill hid a crash")
	}
}
