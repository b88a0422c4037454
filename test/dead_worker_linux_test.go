package test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// startHTTPWorker returns the connection of a worker that has a new subscription's only part, and a spare that waits for it.
func startHTTPWorker(t *testing.T, name string) (*net.TCPConn, *job) {
	sh := newShell(t)
	sh.ok(fmt.Sprintf(`fairfeed subscription create %[1]s --prefix %[1]s/ --start now`, name))
	conn, err := net.Dial("tcp", demo.server)
	check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	const body = `{"any_part": true}`
	_, err = fmt.Fprintf(conn, "POST /v1/subscriptions/%s/events HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", name, demo.server, len(body), body)
	for lines, line := bufio.NewReader(conn), ""; err == nil && !strings.Contains(line, "watermark"); {
		line, err = lines.ReadString('\n')
	}
	check(t, err)
	spare := sh.start(`exec fairfeed consume --ack --part any --watermarks ` + name)
	spare.await("a part to become free")
	return conn.(*net.TCPConn), spare
}

func TestASpareSucceedsAnHTTPWorkerWhoseMachineIsGone(t *testing.T) {
	conn, spare := startHTTPWorker(t, "vanished")
	raw, err := conn.SyscallConn()
	check(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	check(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	check(t, err)
	began := time.Now()
	spare.await("watermark")
	t.Log("the spare took", time.Since(began))
}

func TestASpareSucceedsAFrozenGRPCWorker(t *testing.T) {
	sh, tail := newPythonShell(t)
	sh.ok(`fairfeed subscription create chilled --prefix chilled/ --start now; put chilled/1 x`)
	worker := sh.start(tail + `chilled "$FAIRFEED_SERVER"`)
	worker.await("chilled/1")
	spare := sh.start(`exec fairfeed consume chilled --ack --part any --watermarks`)
	spare.await("a part to become free")
	check(t, syscall.Kill(-worker.cmd.Process.Pid, syscall.SIGSTOP))
	began := time.Now()
	spare.await("watermark")
	t.Log("the spare took", time.Since(began))
}

func TestASpareSucceedsAFrozenHTTPWorker(t *testing.T) {
	_, spare := startHTTPWorker(t, "unread")
	time.Sleep(12 * time.Second)
	var wrong error
	if !strings.Contains(spare.stderr.String(), "Reading part") {
		wrong = errors.New("the spare still waits")
	}
	testtool.KnownIssue(t, "frozen-http-worker-keeps-its-part", wrong)
}
