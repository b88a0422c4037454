package logging

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	pingcaplog "github.com/pingcap/log"
	"go.uber.org/zap"
	"google.golang.org/grpc/grpclog"
)

func newLogger(t *testing.T) (*slog.Logger, *strings.Builder) {
	t.Helper()
	var out strings.Builder
	logger, err := New(&out, "text", "info")
	if err != nil {
		t.Fatal(err)
	}
	return logger, &out
}

func TestRetryStormIsQuietAndHidesNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logger, out := newLogger(t)
		for i := range 1000 {
			logger.With("shard", i).Warn(fmt.Sprintf("node %d is down", i))
		}
		logger.Error("disk full")
		time.Sleep(window)
		logger.Warn("node 1 is down")

		lines := strings.Split(strings.TrimSpace(out.String()), "\n")
		if len(lines) != burst+2 || !strings.Contains(lines[burst], "disk full") || !strings.HasSuffix(lines[burst+1], fmt.Sprint("repeats_dropped=", 1000-burst)) {
			t.Errorf("got:\n%s", out)
		}
	})
}

func TestEndlessKindsOfMessageAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logger, out := newLogger(t)
		for i := range 10 * maxKinds {
			logger.Warn(string(rune('一' + i)))
		}
		if lines := strings.Count(out.String(), "\n"); lines != maxKinds+burst {
			t.Errorf("%d lines", lines)
		}
		time.Sleep(2 * window)
		logger.Warn("something new")
		if kinds := len(logger.Handler().(throttled).repeats.kinds); kinds != 1 {
			t.Errorf("%d kinds are remembered", kinds)
		}
	})
}

func TestLibrariesLogWarningsWithoutRows(t *testing.T) {
	logger, out := newLogger(t)
	CaptureLibraries(logger)
	row := &kvrpcpb.KvPair{Value: []byte("private")}
	pingcaplog.Info("chatter")
	grpclog.Info("chatter")
	pingcaplog.With(zap.Uint64("store", 4)).Error("from pd",
		zap.Error(errors.New("refused")), zap.Stringer("row", row), zap.Any("rows", []any{row}), zap.ByteString("value", row.Value))
	zap.L().Warn("from etcd")
	grpclog.Warning("from grpc")

	text := out.String()
	for _, want := range []string{`level=WARN msg="from pd" from=library store=4 error=refused` + "\n", "from etcd", "from grpc"} {
		if !strings.Contains(text, want) || strings.Contains(text, "chatter") {
			t.Errorf("want %q and no chatter in:\n%s", want, text)
		}
	}
}
