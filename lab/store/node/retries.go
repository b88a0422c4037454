package node

import (
	"bytes"
	"slices"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const (
	// blockingAge is the age from which a lock blocks its shard.
	blockingAge = workload.Second
	// kindKnownAfter is how long the node watches a stream before it says what kind it is.
	kindKnownAfter = workload.Second
)

// A read may register its shard mostReadRegistrations times: with an anchor, and again if a write ends it. It does so within resumeWithin of that error.
const mostReadRegistrations, resumeWithin = 6, 20 * workload.Millisecond

// streamUse is what a client has done with a stream. The protocol has only one kind of stream, so the node goes by use.
// One that registers several shards under one request id, or to catch up at once, is a feed. Any other carries reads of history.
type streamUse struct {
	endpoint int
	opened   uint64
	isFeed   bool
	// read is the latest, unless it is a feed. last is the latest registration, which failed at failedAt unless that is 0.
	read     *historyRead
	last     identity
	failedAt uint64
}

// historyRead is registrations of one shard that follow each other on a stream, until the client ends one.
type historyRead struct {
	stream        *streamUse
	shard, began  uint64
	registrations int
}

func (n *node) noteRegistrationLocked(st *stream, id identity) {
	u := st.use
	if u.isFeed {
		return
	}
	last, now := st.registrations[u.last], n.clock.now()
	u.isFeed = u.last.region != 0 && u.last.region != id.region && (u.last.request == id.request || last != nil && last.phase != live)
	if r := u.read; r == nil || r.shard != id.region || r.registrations == mostReadRegistrations || u.failedAt != 0 && now > u.failedAt+resumeWithin {
		u.read = &historyRead{stream: u, shard: id.region, began: now}
		if n.workload != nil && u.endpoint > 0 {
			n.retries.reads = append(n.retries.reads, u.read)
		}
	}
	u.read.registrations++
	u.last, u.failedAt = id, 0
}

// attempt is a registration made while a transaction blocked its shard.
type attempt struct {
	stream         *streamUse
	read           *historyRead
	start          []byte
	checkpoint, at uint64
}

// suspect is a pair of attempts by one puller on the same keys, too close together.
type suspect struct {
	shard          uint64
	earlier, later attempt
}

// retries holds, oldest first, what cannot be reported until the kind of its streams is known.
type retries struct {
	opened   []*streamUse
	reads    []*historyRead
	suspects []suspect
}

func (n *node) noteOpenedLocked(st *stream) {
	st.use = &streamUse{endpoint: st.endpoint, opened: n.clock.now()}
	if n.workload != nil && st.endpoint > 0 {
		n.retries.opened = append(n.retries.opened, st.use)
	}
}

// noteRetryLocked notices a client that registers the same keys again and again behind a lock.
func (n *node) noteRetryLocked(reg *registration, all keyRange) {
	s, this := reg.shard, attempt{stream: reg.stream.use, read: reg.stream.use.read, checkpoint: reg.checkpoint, at: n.clock.now()}
	holds := n.holdsLocked(all.start, all.end)
	if holds.oldest(s, reg.keys) > this.at-blockingAge {
		return
	}
	if reg.keys != nil {
		this.start = reg.keys.start
	}
	s.blocked = slices.DeleteFunc(s.blocked, func(a attempt) bool { return a.at+control.RetryWindow <= this.at })
	// These are enough to convict a loop, whose every attempt would otherwise pair with all before it.
	const mostPairs = 16
	pairs := 0
	for _, earlier := range slices.Backward(s.blocked) {
		if pairs < mostPairs && earlier.stream.endpoint == this.stream.endpoint && bytes.Equal(earlier.start, this.start) {
			n.retries.suspects = append(n.retries.suspects, suspect{s.ID, earlier, this})
			pairs++
		}
	}
	s.blocked = append(s.blocked, this)
}

// reportRetriesLocked reports the streams and suspects whose kind is known by now.
func (n *node) reportRetriesLocked() {
	r, known := &n.retries, n.clock.now()-kindKnownAfter
	for ; len(r.opened) > 0 && r.opened[0].opened <= known; r.opened = r.opened[1:] {
		if use := r.opened[0]; use.isFeed {
			n.recorder.Events = append(n.recorder.Events, link.Event{Kind: link.FeedOpened, Puller: use.endpoint - 1, At: use.opened})
		} else if use.last.region == 0 {
			n.recorder.Events = append(n.recorder.Events, link.Event{Kind: link.ReadOpened, Puller: use.endpoint - 1, At: use.opened})
		}
	}
	for ; len(r.reads) > 0 && r.reads[0].began <= known; r.reads = r.reads[1:] {
		if read := r.reads[0]; !read.stream.isFeed {
			n.recorder.Events = append(n.recorder.Events, link.Event{Kind: link.ReadOpened, Shard: read.shard, Puller: read.stream.endpoint - 1, At: read.began})
		}
	}
	for ; len(r.suspects) > 0 && r.suspects[0].later.at <= known; r.suspects = r.suspects[1:] {
		s := r.suspects[0]
		if kind, repeats := s.kind(); repeats {
			n.recorder.Repeats = append(n.recorder.Repeats, control.Repeat{
				Kind: kind, Shard: s.shard, Node: int(n.number), Puller: s.later.stream.endpoint - 1, Earlier: s.earlier.at, At: s.later.at,
			})
		}
	}
}

// kind says in what way the later attempt repeats the earlier. A feed and a
// read do not repeat each other, and nor do two reads of different history.
func (s suspect) kind() (_ control.RepeatKind, repeats bool) {
	earlier, later := s.earlier.stream, s.later.stream
	switch {
	case earlier == later && (later.isFeed || s.earlier.read == s.later.read):
		return control.OnSameStream, true
	case earlier.isFeed || later.isFeed:
		return control.OnNewFeed, earlier.isFeed && later.isFeed
	}
	return control.OnNewRead, s.earlier.checkpoint == s.later.checkpoint
}
