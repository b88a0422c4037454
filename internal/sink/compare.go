package sink

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/verify"
)

const (
	progressInterval = time.Second
	// runnerSilence is how long a runner may go without a word before it is given up.
	runnerSilence = 10 * time.Second
	// codeUnfit is that of a runner which cannot reach the destination, as for want of a secret. Another may.
	codeUnfit = codes.PermissionDenied
)

// Compare asks the runners in turn, until one gives an outcome. Those that start meanwhile count too.
func (h *Host) Compare(ctx context.Context, request *peerv1.CompareCopyRequest, progress func(*fairfeedv1.Verification) error) (*fairfeedv1.Verification, error) {
	failure := status.Error(codes.FailedPrecondition, "no process runs sinks, and only those can read a destination")
	for tried := make(map[string]bool); ; {
		runners, err := h.roster.Read(ctx)
		if err != nil {
			return nil, status.Errorf(codes.Unavailable, "etcd did not answer: %v", err)
		}
		var untried []string
		for _, runner := range runners {
			if !tried[runner.Address] {
				untried = append(untried, runner.Address)
			}
		}
		if len(untried) == 0 {
			return nil, failure
		}
		if err := progress(&fairfeedv1.Verification{Activity: "finding a process that can read the copy"}); err != nil {
			return nil, err
		}
		address := untried[rand.IntN(len(untried))]
		tried[address] = true
		switch outcome, err := compareAt(ctx, peerv1.NewSinksClient(h.Peer(address)), request, progress); status.Code(err) {
		case codes.ResourceExhausted:
			failure = err
		case codeUnfit:
			failure = status.Error(codes.FailedPrecondition, status.Convert(err).Message())
		case codes.Unavailable: // With that code, the caller would blame the puller that it has asked.
			failure = status.Errorf(codes.Aborted, "the process at %s could not finish the comparison: %s; verify it again", address, status.Convert(err).Message())
		default:
			return outcome, err
		}
	}
}

var errSilent = status.Errorf(codes.Unavailable, "it has been silent for %s", runnerSilence)

func compareAt(ctx context.Context, runner peerv1.SinksClient, request *peerv1.CompareCopyRequest, progress func(*fairfeedv1.Verification) error) (report *fairfeedv1.Verification, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(runnerSilence, func() { cancel(errSilent) })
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
		done <- contain.Run(func() (err error) {
			outcome, err = c.host.compare(ctx, request, progress)
			return err
		})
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
			if code := status.Code(err); code == codes.NotFound || code == codeUnfit || errors.Is(err, errNoRoomToCompare) {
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
		return nil, errors.New("only a subscription whose sink is OpenSearch, Redis, Iceberg, MySQL, PostgreSQL or files can be verified")
	case target.rules.skips.Any():
		return nil, errors.New("the copy is an archive, which has rows that the store has not, so it cannot be compared; a seek with a snapshot sends every row again, and deletes none")
	case subject.Reader.Epoch != request.Epoch:
		return nil, verify.ErrChanged
	}
	if err := h.checkHere(ctx, sink); err != nil {
		return nil, status.Error(codeUnfit, describe(err))
	}
	var outcome *fairfeedv1.Verification
	err = h.withComparison(ctx, h.comparisons.begin, func(ctx context.Context, config verify.Config) (err error) {
		config.Subject, config.Progress, config.Repair = subject, progress, request.Repair
		config.Patience, config.Stopped = time.Duration(request.PatienceSeconds)*time.Second, func() error { return h.stopped(sink) }
		config.Freeze = func(ctx context.Context) (destination.Copy, error) {
			return verifiable.Freeze(ctx, h.Environment, sink.Source, config.Disk)
		}
		outcome, err = verify.Run(ctx, config)
		return err
	})
	return outcome, err
}

// withComparison gives run the memory that begin waits for, a client and some disk.
func (h *Host) withComparison(ctx context.Context, begin func(context.Context) (context.Context, func(), error), run func(context.Context, verify.Config) error) error {
	ctx, end, err := begin(ctx)
	if err != nil {
		return err
	}
	defer end()
	defer h.setAside(pooledBytes)()
	api, err := h.Connect(ctx)
	if err != nil {
		return err
	}
	defer api.Close()
	if err := run(ctx, verify.Config{API: api, Disk: h.Disk.Part(h.Disk.Limit() / 4)}); err != nil {
		return cmp.Or(context.Cause(ctx), err) // A sink may have needed the memory back, and another process can then be asked.
	}
	return nil
}

func (h *Host) stopped(sink Sink) error {
	for _, part := range h.Status(sink) {
		if part.State == fairfeedv1.SinkStatus_STOPPED {
			return errors.New("the sink has stopped: " + part.LastError)
		}
	}
	return nil
}
