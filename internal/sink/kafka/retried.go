package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// retriedErrors is the clients' logger. They retry most errors by themselves, and tell only their log.
type retriedErrors struct{ last atomic.Pointer[retriedError] }

type retriedError struct {
	text string
	at   time.Time
}

func (*retriedErrors) Level() kgo.LogLevel { return kgo.LogLevelDebug }

func (r *retriedErrors) Log(_ kgo.LogLevel, _ string, fields ...any) {
	for _, field := range fields {
		if err, isError := field.(error); isError {
			r.note(err)
		}
	}
}

func (r *retriedErrors) note(err error) {
	if isFromBrokers(err) {
		r.last.Store(&retriedError{err.Error(), time.Now()})
	}
}

// isFromBrokers leaves out what the client says of itself, as when it is closed.
func isFromBrokers(err error) bool {
	if errors.Is(err, net.ErrClosed) || errors.Is(err, context.Canceled) || errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	return errors.As(err, new(*kerr.Error)) || errors.As(err, new(*net.OpError)) || errors.As(err, new(*tls.CertificateVerificationError)) || errors.Is(err, io.EOF)
}

// explain adds the last of them to err, if it is recent, and err is not the brokers' own.
func (r *retriedErrors) explain(err error, recent time.Duration) error {
	if last := r.last.Load(); last != nil && time.Since(last.at) < recent && !isFromBrokers(err) && !destination.IsPermanent(err) {
		return fmt.Errorf("%w; the last error from the brokers was %s", err, last.text)
	}
	return err
}
