package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

// Sinks is what the service needs of the processes that run sinks. Its errors are gRPC statuses.
type Sinks interface {
	// Validate looks only at the URI.
	Validate(uri string) error
	// Check tries spec's sink. The subscription's id is 0 if it does not exist yet.
	Check(ctx context.Context, spec *fairfeedv1.SubscriptionSpec, id uint64) (*peerv1.CheckSinkResponse, error)
	// CheckClear fails if a clear would stop the sink at uri.
	CheckClear(ctx context.Context, uri string) error
	// Compare has one of them compare a copy with the store, and returns the outcome.
	Compare(ctx context.Context, request *peerv1.CompareCopyRequest, progress func(*fairfeedv1.Verification) error) (*fairfeedv1.Verification, error)
	// CheckRoom fails if sub's sink would not fit beside those that are running.
	CheckRoom(ctx context.Context, sub *catalog.Subscription) error
	// PartsWithoutRoom returns how many parts would stop if the process at an address were lost.
	PartsWithoutRoom(lost string) int
	// WhyWaiting says why no process is running a part.
	WhyWaiting(sub *catalog.Subscription, part int) string
	// Answers reports whether a process that runs sinks does.
	Answers(ctx context.Context, runner string) bool
	// FlushInterval returns how long the sink at uri may keep rows before it acknowledges them.
	FlushInterval(uri string) time.Duration
	// OwnParts is 0 unless the sink at uri divides the rows among parts itself. WithOwnParts sets their number.
	OwnParts(uri string) int
	WithOwnParts(uri string, parts int) string
	// Status has an element for each part.
	Status(sub *catalog.Subscription) []*fairfeedv1.SinkStatus
}

// checkSink tries spec's sink, if it has one. former is the URI that it replaces.
func (s *Service) checkSink(ctx context.Context, spec *fairfeedv1.SubscriptionSpec, id uint64, former string) (*peerv1.CheckSinkResponse, error) {
	if spec.Sink == "" {
		return new(peerv1.CheckSinkResponse), nil
	}
	if err := s.checkRoutes(ctx, spec.Sink, former, spec.Tables); err != nil {
		return nil, err
	}
	found, err := s.cfg.Sinks.Check(ctx, spec, id)
	if folder := folderOf(spec.Sink, found); folder != nil { // It names its owner only once that has run.
		for _, other := range s.cfg.Catalog.All() {
			if other.ID != id && other.IsSink() && other.SinkIdentity().GetPlace() == folder.Place {
				return nil, status.Errorf(codes.FailedPrecondition, "the folder belongs to another subscription, named %q; choose another", other.Name)
			}
		}
	}
	return found, err
}

// folderOf returns the folder on which all runners have just agreed, or nil. It is stored with
// the command, since the first to run the sink may be a later one, with no mount.
func folderOf(uri string, found *peerv1.CheckSinkResponse) *fairfeedv1.SinkIdentity {
	if !sinkkind.Of(uri).IsFolder || found.GetPlace() == "" {
		return nil
	}
	return &fairfeedv1.SinkIdentity{Place: found.Place, Shape: found.Shape}
}

// checkClear refuses a request that clears keys, as every snapshot does, if the sink would stop at that.
func (s *Service) checkClear(ctx context.Context, uri string, clears bool) error {
	if uri == "" || !clears {
		return nil
	}
	return s.cfg.Sinks.CheckClear(ctx, uri)
}

// afterClears repeats a request for a while, if another sink has yet to clear its keys. It ends before the command line gives up.
func afterClears(ctx context.Context, request func() (*catalog.Subscription, error)) (*catalog.Subscription, error) {
	const patience, poll = 10 * time.Second, 200 * time.Millisecond
	for began := time.Now(); ; {
		sub, err := request()
		if _, waits := errors.AsType[*catalog.UnclearedError](err); !waits || time.Since(began) > patience || !wait.Sleep(ctx, poll) {
			return sub, err
		}
	}
}

// validateSinks keeps secrets out of the catalog. It tries no destination, since a restore must work while one is down.
func (s *Service) validateSinks(export *fairfeedv1.Export) error {
	for _, exported := range export.GetSubscriptions() {
		if exported.GetSpec().GetSink() == "" {
			continue
		}
		if err := s.cfg.Sinks.Validate(exported.Spec.Sink); err != nil {
			return status.Errorf(status.Code(err), "subscription %.140q: %s", exported.Spec.Name, status.Convert(err).Message())
		}
	}
	return nil
}

// updateSink changes the sink if req asks for that. To resume a stopped one, it sets it again as it is.
func (s *Service) updateSink(ctx context.Context, req *fairfeedv1.UpdateSubscriptionRequest) error {
	switch {
	case req.ChangesOnly && req.Snapshot:
		return status.Error(codes.InvalidArgument, "an update takes either changes_only or snapshot")
	case (req.ChangesOnly || req.Snapshot) && req.GetSink() == "":
		return status.Error(codes.InvalidArgument, "changes_only or snapshot goes only with a new sink")
	}
	if len(req.PassKey) > 0 {
		if _, err := s.cfg.Catalog.SinkState.PassKey(ctx, req.GetName(), req.PassKey); err != nil {
			return err
		}
		if !req.Preview {
			s.cfg.Logger.Warn("told a sink to pass a key", "subscription", req.Name, "key", fmt.Sprintf("%.200q", req.PassKey))
		}
	}
	resuming := req.Paused != nil && !*req.Paused
	if req.Sink == nil && !resuming {
		return nil
	}
	sub, err := s.cfg.Catalog.Refresh(ctx, req.GetName())
	switch {
	case err != nil:
	case req.GetSink() != "":
		err = s.replaceSink(ctx, sub, req)
	case req.Sink != nil:
		if err = checkStaysArchive(sub, ""); err == nil {
			_, err = s.cfg.Catalog.SinkState.SetSink(ctx, sub, "")
		}
	default:
		err = s.restartSink(ctx, sub)
	}
	return err
}

func (s *Service) restartSink(ctx context.Context, sub *catalog.Subscription) error {
	uri, _ := sub.Sink()
	if uri != "" && sub.Paused {
		if err := s.cfg.Sinks.CheckRoom(ctx, sub); err != nil {
			return err
		}
	}
	_, err := s.cfg.Catalog.SinkState.SetSink(ctx, sub, uri)
	return err
}

// replaceSink goes on where the sink is, if the new URI leads to the same destination, and otherwise fills the new one.
func (s *Service) replaceSink(ctx context.Context, sub *catalog.Subscription, req *fairfeedv1.UpdateSubscriptionRequest) error {
	spec, uri := sub.Options(), req.GetSink()
	hadSink := spec.Sink != ""
	spec.Sink = uri
	found, err := s.checkSink(ctx, spec, sub.ID, sub.Options().Sink)
	if err != nil {
		return err
	}
	known := sub.SinkIdentity()
	samePlace := subscription.IsAt(known, found.Place, found.Mark) && !sub.LeavesReceiver(uri)
	written := sub.LeftTopic(found.Place, found.Mark)
	// A folder that has lost its name, as to a bucket's rule of expiry, still has the markers that show it to be the present one.
	present := found.Delivered && known != nil && found.Epoch >= sub.MovedAt() && !s.wentOnWithout(sub, found.Epoch)
	if samePlace || present {
		written = known
	}
	if err := checkStaysArchive(sub, uri); err != nil && (samePlace || found.Delivered || written != nil) {
		return err
	}
	left := found.Epoch != 0 && found.Epoch < sub.MovedAt()
	switch {
	case written != nil && written.Shape != found.Shape:
		return status.Errorf(codes.FailedPrecondition,
			"the destination has rows written with %s, and readers could not tell them from rows with %s; choose an empty one", written.Shape, found.Shape)
	case req.Snapshot && samePlace && hadSink:
		return status.Error(codes.FailedPrecondition, "the URI leads to the sink's present destination; to send the rows there again, seek with a snapshot")
	case samePlace && hadSink && reroutesReceiver(sub, uri):
		if subscription.ReceiverOf(uri) != subscription.ReceiverOf(sub.Options().Sink) {
			return status.Error(codes.FailedPrecondition, "change a webhook's routes and its receiver's name in separate updates")
		}
		// A receiver ignores a list that is no later than its last schema, and the position may not have moved since. So this takes a new epoch.
		_, err = s.cfg.Catalog.Change(ctx, catalog.Change{Name: sub.Name, Sink: uri, SinkOf: sub}, s.takeCensus)
		return err
	case samePlace && hadSink, found.Delivered && (samePlace || known == nil && !left):
		// A destination that stores its position can make up for what a consumer took while there was no sink.
		_, err = afterClears(ctx, func() (*catalog.Subscription, error) { return s.cfg.Catalog.SinkState.SetSink(ctx, sub, uri) })
		return err
	case found.Delivered && !present:
		return status.Error(codes.FailedPrecondition, "the subscription has been delivered elsewhere since it was delivered there, which would leave a hole; choose an empty destination")
	case (req.ChangesOnly || req.Snapshot || !sub.WantsRowsAt(uri)) && beginsToWrap(sub, found.Shape):
		return status.Errorf(codes.FailedPrecondition, "the sink's topics have every digit of a BIGINT UNSIGNED, and new ones would wrap it, so readers' copies would "+
			"get second keys; leave out %s until the sink delivers there, and then add it again", unsignedMode)
	}
	return s.moveSink(ctx, sub, req, found)
}

const unsignedMode = "debezium-bigint-unsigned-handling-mode"

// beginsToWrap reports whether the mode long, which sub was given once it had topics, would first take effect in a destination of some shape.
func beginsToWrap(sub *catalog.Subscription, shape string) bool {
	uri, _ := sub.Sink()
	known, wrapping := sub.SinkIdentity(), unsignedMode+"=long"
	return strings.EqualFold(sinkkind.Param(uri, unsignedMode), "long") && known != nil && !strings.Contains(known.Shape, wrapping) && strings.Contains(shape, wrapping)
}

// wentOnWithout reports whether sub has delivered since an import, and a destination that has come as far as epoch has had none of that.
// The import may have undone the move that led there.
func (s *Service) wentOnWithout(sub *catalog.Subscription, epoch uint64) bool {
	return sub.ImportedAfter(epoch) && (sub.Epoch > sub.ImportTS() || slices.ContainsFunc(s.cfg.Catalog.Progress(sub), catalog.PartProgress.Acknowledged))
}

// moveSink gives the new destination the kind of snapshot that the subscription was created with, or has had since.
func (s *Service) moveSink(ctx context.Context, sub *catalog.Subscription, req *fairfeedv1.UpdateSubscriptionRequest, found *peerv1.CheckSinkResponse) error {
	uri := req.GetSink()
	move := catalog.Move{URI: uri, Place: found.Place, Folder: folderOf(uri, found), EveryRow: req.Snapshot}
	snapshot := req.Snapshot || !req.ChangesOnly && sub.WantsRowsAt(uri)
	rolling := snapshot && !req.Snapshot && sub.Options().Start != fairfeedv1.SubscriptionSpec_SNAPSHOT
	if err := s.checkClear(ctx, uri, snapshot); err != nil {
		return err
	}
	followed, err := s.followedKeys(ctx, sub.Tables, sub.Ranges)
	if err != nil {
		return err
	}
	var census admission.Census
	if snapshot {
		census, err = s.admit(ctx, snapshotRequest{followed, rolling, sub.ScanRowsPerSecond, sub.Priority})
	} else {
		census, err = s.countOwed(ctx, sub, followed, s.cfg.Catalog.Progress(sub).Slowest().TS)
	}
	if err == nil {
		sub, err = afterClears(ctx, func() (*catalog.Subscription, error) {
			return s.cfg.Catalog.MoveSink(ctx, sub, move, snapshot, rolling, census)
		})
	}
	if err != nil {
		return s.refuse(err)
	}
	if !req.Preview {
		s.cfg.Logger.Info("moved a sink to another destination", "subscription", sub.Name, "generation", sub.Generation, "snapshot", snapshot)
	}
	return nil
}

// sinkOwesSnapshot reports whether the destination still lacks rows. Whoever waits for a sink's snapshot means to read them there.
func (o *observation) sinkOwesSnapshot() bool {
	uri, _ := o.sub.Sink()
	return uri != "" && len(o.progress.Snapshot().Unscanned) > 0
}

// addSinkStatus completes the status of a subscription that has a sink.
func (s *Service) addSinkStatus(out *fairfeedv1.Subscription, sub *catalog.Subscription) {
	if out.Spec.Sink == "" {
		return
	}
	defer s.warnOfSplits(out)
	out.PassedKeys = sub.PassedKeys()
	if lack := sinkkind.DescribeLeftOut(sub.Name, sub.LeftOut().Intersect(sub.Ranges)); lack != "" {
		addLacks(out, []string{lack}, func(text string) *fairfeedv1.Lack { return &fairfeedv1.Lack{Reason: text} })
	}
	worst := 0
	for i, sink := range s.cfg.Sinks.Status(sub) {
		sink.Lacks = cmp.Or(sink.Lacks, sub.SinkLacks())
		if out.Parts[i].Sink = sink; sink.Lacks != "" {
			addLacks(out, []string{sink.Lacks}, func(text string) *fairfeedv1.Lack { return &fairfeedv1.Lack{Reason: text} })
		}
		if urgency[sink.State] > urgency[out.Parts[worst].Sink.State] {
			worst = i
		}
	}
	if !s.mayRun(sub) {
		return
	}
	sink, name := out.Parts[worst].Sink, "the sink"
	if len(out.Parts) > 1 {
		name = fmt.Sprintf("part %d of the sink", worst)
	}
	switch sink.State {
	case fairfeedv1.SinkStatus_STOPPED:
		out.State = fairfeedv1.Subscription_FAILED
		out.StateReason = fmt.Sprintf("%s has stopped: %s; then resume the subscription, or change its sink", name, sink.LastError)
	case fairfeedv1.SinkStatus_RETRYING:
		out.StateReason = fmt.Sprintf("%s is retrying: %s", name, sink.LastError)
	case fairfeedv1.SinkStatus_WAITING:
		out.StateReason = fmt.Sprintf("%s is waiting: %s", name, s.cfg.Sinks.WhyWaiting(sub, worst))
	}
}

// unplacedSink says which sink the cluster waits for, as after a restart of a process that runs only sinks, or returns "".
func (s *Service) unplacedSink(ctx context.Context) string {
	var runners []string
	for _, sub := range s.cfg.Catalog.All() {
		if uri, _ := sub.Sink(); uri == "" || !s.mayRun(sub) {
			continue
		}
		for part, sink := range s.cfg.Sinks.Status(sub) {
			if sink.State == fairfeedv1.SinkStatus_WAITING {
				return fmt.Sprintf("the sink of %s to run, or to be paused (%s)", sub.Name, s.cfg.Sinks.WhyWaiting(sub, part))
			}
			runners = append(runners, sink.Runner)
		}
	}
	// A process that has died stays listed with its parts for some seconds.
	slices.Sort(runners)
	runners = slices.Compact(runners)
	reasons := make([]string, len(runners))
	var asking sync.WaitGroup
	for i, runner := range runners {
		asking.Go(func() {
			if !s.cfg.Sinks.Answers(ctx, runner) {
				reasons[i] = fmt.Sprintf("%s to answer, or its sinks to run elsewhere", runner)
			}
		})
	}
	asking.Wait()
	return cmp.Or(reasons...)
}

func (s *Service) mayRun(sub *catalog.Subscription) bool {
	withheld, _ := s.cfg.Catalog.Owner.Withheld(sub)
	return !sub.Paused && sub.Failure == "" && withheld == ""
}

var urgency = map[fairfeedv1.SinkStatus_State]int{
	fairfeedv1.SinkStatus_WAITING: 1, fairfeedv1.SinkStatus_RETRYING: 2, fairfeedv1.SinkStatus_STOPPED: 3,
}
