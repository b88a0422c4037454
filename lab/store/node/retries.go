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

// streamUse is what a client has done with a stream. The protocol has only one kind of stream,
// so the node goes by use: one that registers several shards is a feed, and any other is a read of history.
type streamUse struct {
	endpoint int
	opened   uint64
	// firstShard is 0 until there is a registration.
	firstShard uint64
	isFeed     bool
}

func (u *streamUse) register(shard uint64) {
	if u.firstShard == 0 {
		u.firstShard = shard
	}
	u.isFeed = u.isFeed || shard != u.firstShard
}

// attempt is a registration made while a transaction blocked its shard.
type attempt struct {
	stream         *streamUse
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
	s, this := reg.shard, attempt{stream: reg.stream.use, checkpoint: reg.checkpoint, at: n.clock.now()}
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
		use, kind := r.opened[0], link.ReadOpened
		if use.isFeed {
			kind = link.FeedOpened
		}
		n.recorder.Events = append(n.recorder.Events, link.Event{Kind: kind, Shard: use.firstShard, Puller: use.endpoint - 1, At: use.opened})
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
	case earlier == later:
		return control.OnSameStream, true
	case earlier.isFeed || later.isFeed:
		return control.OnNewFeed, earlier.isFeed && later.isFeed
	}
	return control.OnNewRead, s.earlier.checkpoint == s.later.checkpoint
}
