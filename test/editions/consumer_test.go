package editions

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// consumer follows the manual for one part. It writes to a copy of its own, to the copy that the parts
// share, and to the destination. It keeps its own copy while its part does not exist.
type consumer struct {
	part uint32
	own  rows
	// saved is what survives a crash. Its position is used only if the consumer resumes by itself.
	saved, backup savepoint
	// backupResumes says that nothing has happened since the backup for which the manual lets its position be refused.
	backupResumes bool
	// A transactional consumer loses what its saved position does not cover. Any other keeps all that it wrote.
	resumesItself, transactional bool
	// A slow consumer reads less than the store writes.
	slow bool

	// strays is what a sink's part deletes as its stream opens.
	strays keys.Share
	// stream is nil while it is down.
	stream *stream
}

type savepoint struct {
	own       rows
	position  []byte
	watermark uint64
}

// start takes the part over, as a process that has just started.
func (w *world) start(c *consumer) {
	w.crash(c)
	if w.isSink {
		w.startSink(c)
		return
	}
	request := &fairfeedv1.SubscribeRequest{}
	if c.resumesItself {
		request.Position, request.LastWatermark = c.saved.position, c.saved.watermark
	}
	plan, err := w.open(c, request)
	if code := status.Code(err); code == codes.Aborted || code == codes.NotFound { // after a seek, an import or a delete
		plan, err = w.open(c, &fairfeedv1.SubscribeRequest{})
	}
	w.check(err)
	w.begin(c, plan, 0)
}

func (w *world) open(c *consumer, request *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	request.Name, request.Part = name, c.part
	return w.opener.Open(w.ctx, request)
}

// reopen goes on from the last checkpoint in the same session, as after a change in place or a lost connection.
func (w *world) reopen(c *consumer) {
	s := c.stream
	plan, err := w.open(c, &fairfeedv1.SubscribeRequest{Session: s.plan.Reader.Session, Position: s.checkpoint, LastWatermark: s.watermark})
	if err != nil {
		w.logf("part %d is refused: %v", c.part, err)
		w.crash(c)
		return
	}
	if plan.ResumeTs != s.at.TS {
		w.fail("part %d opens at %s from a position at %s", c.part, w.time(plan.ResumeTs), w.time(s.at.TS))
	}
	w.begin(c, plan, s.watermark)
}

func (w *world) begin(c *consumer, plan *pullerv1.Plan, watermark uint64) {
	if sub := w.subscription(); plan.Reader.Division != sub.Division {
		w.fail("part %d's positions have division %d, and the subscription has %d", c.part, plan.Reader.Division, sub.Division)
	}
	// A lease stops the part's last consumer, and all that had their keys under another division.
	for _, other := range w.consumers {
		if other != c && other.stream != nil && other.stream.plan.Reader.Division != plan.Reader.Division {
			w.crash(other)
		}
	}
	c.stream = newStream(plan, w.subscription(), watermark)
	w.logf("part %d opens at %s and owes %v", c.part, w.time(plan.ResumeTs), c.stream.at.Unscanned)
	w.clear(c, c.strays, version{epoch: plan.Reader.Epoch})
	c.strays = keys.Share{}
	for _, event := range plan.Preface {
		if kept := event.GetReassigned(); kept != nil {
			share := keys.ShareFromProto(kept)
			w.logf("part %d keeps only %v", c.part, share)
			c.own.deleteIf(func(k []byte) bool { return !share.Contains(k) })
			continue
		}
		if event.GetClearOwn() == nil { // A part's own copy must be right without those.
			w.clear(c, keys.ShareFromProto(event.GetClear()), clearVersion(plan, event.GetClear()))
		}
	}
}

func (w *world) clear(c *consumer, share keys.Share, v version) {
	if len(share.Bounds()) > 0 {
		w.logf("part %d clears %v", c.part, share)
		c.own.deleteIf(share.Contains)
		w.shared.deleteIf(share.Contains)
		w.destination.send(delivery{version: v, cleared: &share})
	}
}

func (w *world) crash(c *consumer) {
	if c.stream != nil {
		w.logf("part %d stops", c.part)
	}
	if c.stream = nil; c.transactional {
		c.own = c.saved.own
	}
}

// read delivers the changes up to ts and the rows of page, as far as the plan allows, and then a checkpoint.
func (w *world) read(c *consumer, ts uint64, page keys.Set) {
	s := c.stream
	for _, one := range s.advance(w.store, ts, page) {
		c.own[one.key], w.shared[one.key] = one.value, one.value
		w.destination.send(one)
	}
	w.logf("part %d reads up to %s and owes %v", c.part, w.time(s.at.TS), s.at.Unscanned)
	s.checkpoint = must(position.Encode(s.plan.Reader, w.sent(s)))
	if s.atWatermark() {
		s.watermark = s.at.TS
		w.checkWatermark(c)
	}
	if s.mustReopen() {
		w.reopen(c)
	}
}

// sent returns the position that s's checkpoint carries.
func (w *world) sent(s *stream) position.Position {
	at := s.at
	if !w.widens || len(at.Unscanned) == 0 {
		return at
	}
	if _, from, _ := position.Decode(s.plan.Position); from.Widened || len(at.Unscanned) > 1 {
		at.Unscanned = keys.Set{at.Unscanned.Span()}
		return at.WidenedIn(s.plan)
	}
	return at
}

// save makes the consumer's work durable, and perhaps acknowledges it.
func (w *world) save(c *consumer, acknowledge bool) {
	if w.isSink && c.stream.hasNoCheckpoint() {
		return // A sink stores only the positions of checkpoints.
	}
	c.saved = savepoint{c.own, c.stream.checkpoint, c.stream.watermark}
	if !acknowledge {
		return
	}
	err := w.catalog.Ack(w.ctx, name, c.saved.position)
	w.logf("part %d acknowledges: %v", c.part, err)
	if err != nil && w.isCurrent(c.stream) {
		w.fail("part %d cannot acknowledge: %v", c.part, err)
	}
}

// restore puts an old copy back with its position. From its first acknowledgement on, a successor needs no position.
func (w *world) restore(c *consumer) {
	reader, _, err := position.Decode(c.backup.position)
	if err != nil || w.isSink {
		return
	}
	var plan *pullerv1.Plan
	if reader.Division == w.subscription().Division {
		plan, err = w.open(c, &fairfeedv1.SubscribeRequest{Position: c.backup.position})
	}
	if plan == nil && c.backupResumes {
		w.fail("part %d cannot resume from its backup: %v", c.part, err)
	}
	w.logf("part %d is restored from a backup", c.part)
	c.own, w.restoredSinceExport = c.backup.own, true
	if plan == nil { // The manual says to seek with a snapshot.
		c.saved, c.backup = c.backup, savepoint{}
		w.crash(c)
		w.seekWithSnapshot(w.tick())
		return
	}
	w.begin(c, plan, 0)
	if w.read(c, w.stride(c.stream, c.slow), nil); c.stream != nil {
		w.save(c, true)
	}
}

func (w *world) consumerStep(c *consumer) {
	if w.widens && c.stream != nil && w.oneIn(4) {
		w.logf("part %d acknowledges what it saved last: %v", c.part, w.catalog.Ack(w.ctx, name, c.saved.position))
	}
	switch choice := w.random.IntN(20); {
	case c.stream == nil && int(c.part) < len(w.subscription().Parts):
		w.start(c)
	case c.stream == nil:
	case choice < 2:
		w.crash(c)
	case choice < 3 || c.stream.cutOff && choice < 13 || choice < 8 && !w.isCurrent(c.stream): // Otherwise its puller has yet to hear of the change.
		w.reopen(c)
	case choice < 13:
		w.read(c, w.stride(c.stream, c.slow), w.someKeys())
	case choice < 18:
		w.save(c, choice < 17)
	case choice < 19:
		w.save(c, true)
		c.backup, c.backupResumes = c.saved, w.isCurrent(c.stream) && !c.stream.hasNoCheckpoint()
	default:
		w.restore(c)
	}
}

// catchUp takes a consumer to a watermark at the present.
func (w *world) catchUp(c *consumer) {
	w.start(c)
	now := w.tick()
	for tries := 0; c.stream.watermark < now; tries++ {
		if tries == 10 {
			w.fail("part %d reaches no watermark", c.part)
		}
		w.read(c, w.tick(), everything)
	}
	w.save(c, true)
}
