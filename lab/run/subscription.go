package run

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/consumer"
	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

// subscription is one life of an id. Only the steps in its lane change it.
type subscription struct {
	scenario.Member
	// creation is nil for a standing subscription.
	creation *scenario.Event
	// readers are this machine's parts.
	readers []*reader
	// planReaders are those of its parts as far as the timeline has been planned.
	planReaders []*reader
	// planDeleted is whether the timeline, as far as it has been planned, deletes it.
	planDeleted bool

	requestTS, answerTS uint64
	accepted            bool
	refusal             error
	// deleteTS is when its deletion was asked for.
	deleteTS  uint64
	scanFloor time.Duration
	// checking is what its checkers have in common. It has editions only if the timeline changes it.
	checking check.Config
	editions *check.Editions
	// wrongAnswers describes what the product answered amiss to its creation or its changes.
	wrongAnswers []string
}

func (s *subscription) lane() string { return "subscription " + s.ID }

func (s *subscription) snapshot() bool {
	return s.creation != nil && s.creation.Start != scenario.StartPast
}

func (s *subscription) rolling() bool {
	return s.creation != nil && s.creation.Start == scenario.StartRolling
}

// deal adds a subscription and takes this machine's share of its parts.
// One that will change goes whole to one machine, where its parts are checked together.
func (r *consumerRole) deal(member scenario.Member, creation *scenario.Event) *subscription {
	s := &subscription{Member: member, creation: creation}
	first, changes := r.dealt, len(r.changesOf(member, creation == nil)) > 0
	for part := range member.Parts {
		if changes && first%r.Of == r.Index || !changes && r.dealt%r.Of == r.Index {
			trace := judge.Trace{Member: member, Serial: len(r.subscriptions), Part: part, Standing: creation == nil, Snapshot: s.snapshot(), Rolling: s.rolling()}
			c := &reader{trace: trace, number: r.dealt}
			r.planSidecar(c)
			s.readers = append(s.readers, c)
		}
		r.dealt++
	}
	s.planReaders, r.subscriptions = s.readers, append(r.subscriptions, s)
	return s
}

// spec depends on the scenario alone, so the machines that share a subscription may all create it.
func (r *consumerRole) spec(s *subscription, selected selection) *fairfeedv1.SubscriptionSpec {
	spec := &fairfeedv1.SubscriptionSpec{Name: s.ID, Parts: uint32(s.Parts), Start: fairfeedv1.SubscriptionSpec_NOW, Priority: priority(s.Priority), KeysOnly: s.KeysOnly}
	spec.Tables = selected.rules()
	if !s.ByName {
		spec.Ranges = selected.keys
	}
	switch {
	case s.rolling():
		spec.Start = fairfeedv1.SubscriptionSpec_ROLLING
	case s.snapshot():
		spec.Start = fairfeedv1.SubscriptionSpec_SNAPSHOT
	case s.creation != nil:
		spec.Start, spec.StartTs = fairfeedv1.SubscriptionSpec_TIMESTAMP, r.timestamp(s.creation.At-s.creation.Ago)
	}
	return spec
}

func priority(level string) fairfeedv1.SubscriptionSpec_Priority {
	return fairfeedv1.SubscriptionSpec_Priority(fairfeedv1.SubscriptionSpec_Priority_value[strings.ToUpper(level)])
}

func (r *consumerRole) setPriority(ctx context.Context, s *subscription, level string) error {
	return call(ctx, func(ctx context.Context) error {
		_, err := r.api.UpdateSubscription(ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: s.ID, Priority: new(priority(level))})
		return err
	})
}

// keyRanges leaves out those that have no rows.
func (m *machine) keyRanges(ranges []scenario.Range) (keys []*fairfeedv1.KeyRange) {
	for _, r := range ranges {
		if !m.workload.Span(r).Empty() {
			keys = append(keys, &fairfeedv1.KeyRange{Start: m.workload.KeyAt(r[0]), End: m.workload.KeyAt(r[1])})
		}
	}
	return keys
}

// call repeats a request until a puller answers it, with a refusal if need be.
func call(ctx context.Context, request func(context.Context) error) error {
	const attemptTimeout, retryGap = 10 * time.Second, 200 * time.Millisecond
	for {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := request(attempt)
		cancel()
		unanswered := slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, status.Code(err))
		if !unanswered || !clock.Sleep(ctx, retryGap) {
			return err
		}
	}
}

// create starts the subscription's consumers. A refusal is an error only for a standing one.
func (r *consumerRole) create(ctx context.Context, s *subscription) (err error) {
	if len(s.readers) == 0 {
		return nil
	}
	selected := r.selectionOf(s.Member)
	request := &fairfeedv1.CreateSubscriptionRequest{Spec: r.spec(s, selected)}
	var created *fairfeedv1.Subscription
	s.requestTS = r.clock.Now()
	s.refusal = call(ctx, func(ctx context.Context) (err error) {
		created, err = r.api.CreateSubscription(ctx, request)
		return err
	})
	s.answerTS, s.accepted = r.clock.Now(), s.refusal == nil
	if !s.accepted {
		if s.creation == nil {
			return fmt.Errorf("creating %s: %w", s.ID, s.refusal)
		}
		r.printf("%6.1fs  %s was not accepted: %v", r.now(), s.ID, s.refusal)
		return nil
	}
	parts, violation := vet(s, request.Spec, selected.keys, created)
	if violation != "" {
		s.wrongAnswers = append(s.wrongAnswers, violation)
	}
	changes := r.changesOf(s.Member, s.creation == nil)
	if len(changes) > 0 {
		s.editions = check.NewEditions(parts)
	}
	s.checking = check.Config{Workload: r.workload, Tables: selected.tables, StartTS: created.StartTs, Snapshot: s.snapshot(), Rolling: s.rolling(), Editions: s.editions, KeysOnly: s.KeysOnly}
	s.checking.OrderByTable = r.scenario.OrderByTable
	for _, c := range s.readers[:min(len(s.readers), s.Parts)] {
		config := s.checking
		config.Keys = parts[c.trace.Part]
		// The store's waits do not count for keys that a change in place adds or removes.
		c.trace.Spans, c.trace.Terms = r.spansKept(config.Keys, changes), r.termsOf(config.Keys)
		r.open(c, config, created)
	}
	if s.snapshot() {
		err = call(ctx, func(ctx context.Context) (err error) {
			s.scanFloor, err = r.store.ScanFloor(ctx, r.scannedRanges(s))
			return err
		})
	}
	return err
}

// vet holds the answer to a create to what was asked, since the checkers take
// their keys and start from it. It returns each part's keys, and any violation.
func vet(s *subscription, asked *fairfeedv1.SubscriptionSpec, keys []*fairfeedv1.KeyRange, created *fairfeedv1.Subscription) ([]check.Keys, string) {
	// Clocks on different machines agree only so well.
	const toleranceS = 0.1
	parts := make([]check.Keys, s.Parts)
	copy(parts, check.PartsOf(created))
	if s.ByName { // Its parts divide the keys of every table that there could be.
		for i := range parts {
			parts[i] = parts[i].Within(keys)
		}
	}
	// Another machine that shares the subscription may have asked earlier.
	early := s.Parts == 1 && clock.Seconds(created.StartTs, s.requestTS) > toleranceS
	switch {
	case len(created.Parts) != s.Parts || !check.Divides(parts, keys):
		return parts, "its parts do not divide the ranges that were asked for"
	case asked.StartTs != 0 && created.StartTs != asked.StartTs,
		asked.StartTs == 0 && (early || clock.Seconds(s.answerTS, created.StartTs) > toleranceS):
		return parts, fmt.Sprintf("it starts at %d, which is not what was asked for", created.StartTs)
	}
	return parts, ""
}

// open gives a reader its checker and consumer, and starts them. Created is nil for a part that a change adds.
func (r *consumerRole) open(c *reader, checking check.Config, created *fairfeedv1.Subscription) {
	c.startTS, c.latencies = max(checking.StartTS, c.addedTS), r.newLatencies(&c.trace)
	checking.FirstReceipt = c.latencies.record
	c.checker = check.New(checking)
	config := consumer.Config{
		Pullers: r.pullersFor(c), Far: r.farPullers(c), Zone: r.zoneOf(c), Name: c.trace.ID, Part: c.trace.Part, Gateway: c.trace.Gateway,
		Confinements: r.homeOf(c).confinements, Checker: c.checker, Clock: r.clock, OrderByTable: r.scenario.OrderByTable,
	}
	if c.sidecar != nil {
		config.Pullers, config.Gateway = []string{c.sidecar.address}, true
		if err := c.sidecar.start(r.lifetime); err != nil {
			r.abort(err)
		}
	}
	if len(config.Confinements) > 0 || slices.ContainsFunc(r.events, func(e scenario.Event) bool {
		return e.Do != scenario.DeleteSubscription && e.Do != scenario.ChangeSubscription && e.Do != scenario.SetPriority &&
			e.Subs.Matches(c.trace.Member, c.trace.Standing)
	}) {
		config.Relay = func() *exec.Cmd { return withCores(r.labCores(4), r.LabBin, RelayCommand) }
	}
	c.consumer = consumer.New(config)
	c.consumer.SetRate(c.trace.MaxRowsPerS)
	c.consumer.Start(r.lifetime)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.reading = append(r.mu.reading, c)
	if !c.trace.Standing && created != nil {
		r.noteStatusLocked(c, created)
	}
}

// pullersFor lists the pullers in the order in which a consumer tries them, which spreads consumers evenly.
func (r *consumerRole) pullersFor(c *reader) []string {
	first := c.number % r.scenario.Pullers.Count
	return slices.Concat(r.addresses[first:], r.addresses[:first])
}

func (r *consumerRole) homeOf(c *reader) *enclosure {
	return r.enclosures.find(func(m scenario.Machine) bool { return m.Subs.Matches(c.trace.Member, c.trace.Standing) })
}

func (r *consumerRole) stopSampling(readers ...*reader) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.reading = slices.DeleteFunc(r.mu.reading, func(c *reader) bool { return slices.Contains(readers, c) })
}

// delete removes the subscription from under its consumers, and then stops them.
func (r *consumerRole) delete(ctx context.Context, s *subscription) error {
	if !s.accepted || s.deleteTS != 0 {
		return nil
	}
	s.deleteTS = r.clock.Now()
	r.stopSampling(s.readers...)
	err := call(ctx, func(ctx context.Context) error {
		_, err := r.api.DeleteSubscription(ctx, &fairfeedv1.DeleteSubscriptionRequest{Name: s.ID})
		return err
	})
	for _, c := range s.readers {
		c.deleted = true
		if c.consumer != nil {
			c.consumer.Kill()
		}
	}
	if status.Code(err) == codes.NotFound { // another machine, or an unanswered attempt, came first
		return nil
	}
	return err
}
