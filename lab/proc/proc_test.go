package proc

import (
	"net"
	"os"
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

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestCallerFindsTheProcessThatHoldsASocket(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	dialed := must(net.Dial("tcp", listener.Addr().String()))
	accepted := must(listener.Accept())
	holder := exec.Command("sleep", "600")
	holder.ExtraFiles = []*os.File{must(dialed.(*net.TCPConn).File())}
	processes := []*Process{nil, must(Start(exec.Command("sleep", "600"))), must(Start(holder))}
	defer processes[1].Kill()
	if got := Caller(accepted, processes); got != 2 {
		t.Errorf("the caller is %d", got)
	}
	processes[2].Kill()
	if got := Caller(accepted, processes); got != -1 {
		t.Errorf("with that process gone, the caller is %d", got)
	}
}
