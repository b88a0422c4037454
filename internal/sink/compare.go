package sink

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/verify"
)

const (
	progressInterval = time.Second
	// runnerSilence is how long a runner may go without a word before another starts afresh.
	runnerSilence = 10 * time.Second
)

// Compare asks the runners in turn, until one gives an outcome.
func (h *Host) Compare(ctx context.Context, request *peerv1.CompareCopyRequest, progress func(*fairfeedv1.Verification) error) (*fairfeedv1.Verification, error) {
	runners, err := h.roster.Read(ctx)
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "etcd did not answer: %v", err)
	}
	err = status.Error(codes.FailedPrecondition, "no process runs sinks, and only those can read a destination")
	for tried, i := range rand.Perm(len(runners)) {
		var outcome *fairfeedv1.Verification
		outcome, err = compareAt(ctx, peerv1.NewSinksClient(h.Peer(runners[i].Address)), tried == len(runners)-1, request, progress)
		if code := status.Code(err); code != codes.Unavailable && code != codes.Unimplemented && code != codes.ResourceExhausted {
			return outcome, err
		}
	}
	return nil, err
}

func compareAt(ctx context.Context, runner peerv1.SinksClient, isLast bool, request *peerv1.CompareCopyRequest, progress func(*fairfeedv1.Verification) error) (report *fairfeedv1.Verification, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errSilent := status.Error(codes.Unavailable, "the runner is silent")
	silence := time.AfterFunc(runnerSilence, func() {
		if !isLast {
			cancel(errSilent)
		}
	})
	defer silence.Stop()
	reports, err := runner.CompareCopy(ctx, request)
	for err == nil {
		if report, err = reports.Recv(); report.GetDone() {
			return report, nil
		}
		if silence.Reset(runnerSilence); err == nil {
			err = progress(report)
		}
	}
	if errors.Is(context.Cause(ctx), errSilent) {
		return nil, errSilent
	}
	return nil, err
}

func (c checker) CompareCopy(request *peerv1.CompareCopyRequest, stream peerv1.Sinks_CompareCopyServer) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	var outcome *fairfeedv1.Verification
	progress, done := new(verify.Progress), make(chan error, 1)
	progress.Begin("waiting for other comparisons")
	go func() { // It is not awaited, since a call to a file system may never return.
		var err error
		outcome, err = c.host.compare(ctx, request, progress)
		done <- err
	}()
	for {
		if err := stream.Send(progress.Report()); err != nil {
			return err
		}
		select {
		case <-time.After(progressInterval):
		case <-ctx.Done():
			return ctx.Err()
		case err := <-done:
			if err == nil {
				return stream.Send(outcome)
			}
			if status.Code(err) == codes.NotFound || errors.Is(err, errNoRoomToCompare) {
				return err
			}
			return status.Error(codes.FailedPrecondition, describe(err))
		}
	}
}

func (h *Host) compare(ctx context.Context, request *peerv1.CompareCopyRequest, progress *verify.Progress) (*fairfeedv1.Verification, error) {
	sink, subject, err := h.Catalog.Subject(ctx, request.Subscription)
	if err != nil {
		return nil, err
	}
	target, _ := Parse(sink.URI)
	verifiable, ok := target.Destination.(destination.Verifiable)
	switch {
	case !ok:
		return nil, errors.New("only a subscription whose sink is MySQL, PostgreSQL or files can be verified")
	case subject.Reader.Epoch != request.Epoch:
		return nil, verify.ErrChanged
	}
	ctx, end, err := h.comparisons.begin(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	api, err := h.Connect(ctx)
	if err != nil {
		return nil, err
	}
	defer api.Close()
	disk := h.Disk.Part(h.Disk.Limit() / 4)
	return verify.Run(ctx, verify.Config{
		Subject: subject, API: api, Disk: disk, Progress: progress, Discard: request.Discard, Patience: time.Duration(request.PatienceSeconds) * time.Second,
		Stopped: func() error { return h.stopped(sink) },
		Freeze: func(ctx context.Context) (destination.Copy, error) {
			return verifiable.Freeze(ctx, h.Environment, sink.Source, disk)
		},
	})
}

func (h *Host) stopped(sink Sink) error {
	for _, part := range h.Status(sink) {
		if part.State == fairfeedv1.SinkStatus_STOPPED {
			return errors.New("the sink has stopped: " + part.LastError)
		}
	}
	return nil
}
