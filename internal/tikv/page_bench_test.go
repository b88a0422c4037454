package tikv

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

const nodeVariable = "BENCHMARK_IS_NODE"

// BenchmarkReadPage reports the reader's CPU time. The node is this benchmark again, in another process.
func BenchmarkReadPage(b *testing.B) {
	for _, c := range []struct{ rows, valueBytes int }{{70, 150}, {4096, 100}, {1600, 1000}} {
		for _, secure := range []bool{false, true} {
			b.Run(fmt.Sprintf("%dx%d,tls=%t", c.rows, c.valueBytes, secure), func(b *testing.B) {
				if os.Getenv(nodeVariable) != "" {
					servePages(b, c.rows, c.valueBytes, secure)
				}
				store := connect(b, &fakeStore{secure: secure, nodeAddress: startNode(b)})
				began := cpuNanoseconds()
				b.SetParallelism(2)
				b.RunParallel(func(pb *testing.PB) {
					for pb.Next() {
						page, err := store.ReadPage(b.Context(), PageRequest{Route: wholeRoute, Span: span("a", "z"), MaxRows: c.rows, MaxBytes: 2 << 20})
						if bufpool.Put(page.Changes); page.Rows != c.rows {
							b.Error(page.Rows, err)
						}
					}
				})
				b.ReportMetric(float64(cpuNanoseconds()-began)/float64(b.N*c.rows), "cpu-ns/row")
			})
		}
	}
}

func cpuNanoseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func startNode(b *testing.B) (address string) {
	node := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench="+b.Name())
	node.Env = append(os.Environ(), nodeVariable+"=1", "TMPDIR="+b.TempDir())
	_, _ = node.StdinPipe()
	out, _ := node.StderrPipe()
	if err := node.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = node.Wait() })
	address, _ = bufio.NewReader(out).ReadString('\n')
	return strings.TrimSpace(address)
}

// servePages ends the process once its input does.
func servePages(b *testing.B, rows, valueBytes int, secure bool) {
	page, credentials := new(kvrpcpb.ScanResponse), insecure.NewCredentials()
	for i := range rows {
		page.Pairs = append(page.Pairs, &kvrpcpb.KvPair{Key: fmt.Appendf(nil, "order/%013d", i), Value: make([]byte, valueBytes)})
	}
	if secure {
		_, credentials = selfSigned(b)
	}
	server, listener := grpc.NewServer(grpc.Creds(credentials), grpc.StaticConnWindowSize(windowBytes)), testtool.Listen(b)
	tikvpb.RegisterTikvServer(server, &fakeStore{scan: func(*kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse { return page }})
	go func() { _ = server.Serve(listener) }()
	fmt.Fprintln(os.Stderr, listener.Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}
