// Package fail makes the catalog's errors, which carry gRPC codes.
package fail

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Invalid is for a request that no state could make right.
func Invalid(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, format, args...)
}

// Refused is for a request that the present state rules out.
func Refused(format string, args ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, args...)
}

// Unavailable is for a request that may be repeated.
func Unavailable(format string, args ...any) error {
	return status.Errorf(codes.Unavailable, format, args...)
}

// Aborted is for a request that another has overtaken.
func Aborted(format string, args ...any) error {
	return status.Errorf(codes.Aborted, format, args...)
}

// Exhausted is for a request for which there is no room.
func Exhausted(format string, args ...any) error {
	return status.Errorf(codes.ResourceExhausted, format, args...)
}

// OverLimit is Exhausted for a count.
func OverLimit(what string, count, limit int) error {
	return Exhausted("%d %s is over the limit of %d", count, what, limit)
}

// NotFound is for a name that no subscription has.
func NotFound(name string) error { return position.NotFound(name) }

// UnlessDeleted returns nil for the error of NotFound.
func UnlessDeleted(err error) error {
	if status.Code(err) == codes.NotFound {
		return nil
	}
	return err
}

// About says which subscription err concerns, and keeps its code.
func About(name string, err error) error {
	if err == nil {
		return nil
	}
	s := status.Convert(err)
	return status.Error(s.Code(), fmt.Sprintf("subscription %.140q: %s", name, s.Message()))
}

// ErrConflict says that another write came first, and that nothing was done.
var ErrConflict = Unavailable("the subscription was changed meanwhile; try again")

// ErrContended says that other writes came first so often that the caller has given up.
var ErrContended = Unavailable("other writes to etcd kept coming first; try again")

// UnlessConflict returns nil for ErrConflict.
func UnlessConflict(err error) error {
	if errors.Is(err, ErrConflict) {
		return nil
	}
	return err
}

// HistoryGone explains that ts has been collected.
func HistoryGone(ts, oldest uint64) string {
	return fmt.Sprintf("history at %s is gone: it is before the GC safepoint, and the oldest usable timestamp is %s",
		DescribeTS(ts), DescribeTS(oldest))
}

// InFuture refuses a timestamp that the store has not reached.
func InFuture(ts, now uint64) error {
	return Invalid("timestamp %s is in the future: the store's time is %s", DescribeTS(ts), DescribeTS(now))
}

// DescribeTS gives a timestamp with its time.
func DescribeTS(ts uint64) string {
	return fmt.Sprintf("%d (%s)", ts, tso.Time(ts).UTC().Format(time.RFC3339))
}
