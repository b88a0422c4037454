package merge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A small message costs far more than its bytes, so the steady pieces of one puller join, and read one leg.
// They separate at the first sign of trouble, and each then deals with that by itself. See journal/joined-legs.md.

const (
	// A piece is steady after steadyMessages live ones in a row, which pay for a new leg.
	// It needs four times as many after a join that did not last, up to maxJoinFailures times over.
	steadyMessages, maxJoinFailures = 100, 4
	// Joined messages stay under maxJoinedBytes on average. Larger ones gain nothing, and may need several connections.
	maxJoinedBytes = 128 << 10
	// Changes come steadily while their age on arrival varies by less than this.
	steadyAge = 250 * time.Millisecond
	// joinInterval lets pieces that become steady at about the same time join at once.
	joinInterval = time.Second
)

var errUnsteady = errors.New("the joined pieces are no longer steady")

// steadiness describes a leg's latest run of live messages.
type steadiness struct {
	messages int
	// meanBytes follows the last few dozen.
	meanBytes int
	// age is that of the run's first changes, by this machine's clock. It is nil until there are some.
	age *time.Duration
}

// note takes a message, whose latest change is at newestTS unless that is 0. It reports whether the leg has fallen behind.
func (s *steadiness) note(message *pullerv1.ReadResponse, newestTS uint64) (late bool) {
	s.messages++
	s.meanBytes += (len(message.Changes) - s.meanBytes) / 32
	if !message.Established || message.Snapshot || message.InStep || message.WaitingFor != "" {
		s.messages = 0
	}
	if newestTS == 0 || len(message.Pages) > 0 {
		return false
	}
	age, slack := time.Since(tso.Time(newestTS)), steadyAge+time.Duration(message.ProbeRestMs)*time.Millisecond
	if s.age == nil {
		s.age = new(age)
	} else if (age - *s.age).Abs() > slack {
		late, *s.age, s.messages = age > *s.age, age, 0
	}
	return late
}

// noteSteadiness follows each message that was delivered. It fails if p is joined, and should be so no more.
func (p *piece) noteSteadiness(message *pullerv1.ReadResponse, earlierHighTS uint64) error {
	var newestTS uint64
	if p.progress.highTS > earlierHighTS {
		newestTS = p.progress.highTS
	}
	if late := p.steadiness.note(message, newestTS); p.members != nil && (late || p.steadiness.meanBytes > maxJoinedBytes*3/2) {
		return errUnsteady
	}
	if p.members != nil && p.steadiness.messages > steadyMessages<<(2*p.joinFailures+2) {
		p.joinFailures = 0
	}
	return nil
}

// steadyBytes returns the usual size of p's messages, or 0 if it may not join others.
func (p *piece) steadyBytes() int {
	if p.steadiness.messages < steadyMessages<<(2*p.joinFailures) || p.place().watched() || p.delivered.lostTS > p.progress.TS {
		return 0
	}
	return p.steadiness.meanBytes + 1
}

// joinSteady joins the steady pieces of one puller, the lightest first. heard has just had a message from it.
func (m *merger) joinSteady(ctx context.Context, heard *piece) {
	if heard.merged.steadyBytes == 0 {
		heard.merged.steadySince = time.Time{}
		return
	}
	now := time.Now()
	heard.merged.steadySince = cmp.Or(heard.merged.steadySince, now)
	// A change of leg is a rewind once the memory has run out.
	if now.Sub(heard.merged.steadySince) < joinInterval || m.Memory.Used() >= m.Memory.Free() {
		return
	}
	heard.merged.steadySince = now
	steady := slices.DeleteFunc(slices.Clone(m.pieces), func(p *piece) bool { return p.merged.steadyBytes == 0 || p.path() != heard.path() })
	slices.SortFunc(steady, func(a, b *piece) int { return cmp.Compare(a.merged.steadyBytes, b.merged.steadyBytes) })
	n := 0
	for bytes := 0; n < len(steady) && bytes+steady[n].merged.steadyBytes <= maxJoinedBytes; n++ {
		bytes += steady[n].merged.steadyBytes
	}
	if n > 1 {
		m.join(steady[:n])
		m.startPieces(ctx)
	}
}

// join replaces some pieces by one, which is yet to be started.
func (m *merger) join(parents []*piece) {
	var ranges keys.Set
	var members []*piece
	for _, p := range parents {
		if p.stop(); p.steadyBytes() == 0 { // since its last report
			return
		}
		if ranges, members = ranges.Union(p.ranges), append(members, p.members...); p.members == nil {
			members = append(members, p)
		}
	}
	joined := m.newPiece(ranges, progress{})
	joined.members, joined.puller, joined.progress.lostNodes = members, parents[0].puller, parents[0].progress.lostNodes
	joined.pullers.Store(parents[0].pullers.Load())
	for _, p := range parents {
		for _, span := range p.spans() {
			joined.progress.absorb(&p.progress, span)
		}
		joined.delivered.absorb(&p.delivered, p.span)
		joined.joinFailures = min(max(joined.joinFailures, p.joinFailures+1), maxJoinFailures) // until it has lasted
	}
	joined.progress.Progress = joined.progress.Advance(joined.progress.Min(ranges), nil)
	joined.merged.ts = joined.progress.TS
	m.replace(parents, joined)
}

// separate replaces a joined piece by its members, which are yet to be started.
func (m *merger) separate(joined *piece) {
	var members []*piece
	for _, was := range joined.members {
		p := m.succeed(was.ranges, []*piece{joined}, nil)
		p.pullers.Store(was.pullers.Load())
		p.movedForRoom, p.joinFailures, p.inherited = was.movedForRoom, joined.joinFailures, joined.inherited
		members = append(members, p)
	}
	m.replace([]*piece{joined}, members...)
}

// separateOutdated keeps only the joined pieces whose members are each still the stream's keys in one slice of that puller.
func (m *merger) separateOutdated(layout *pullerv1.Layout) {
	for _, joined := range slices.Clone(m.pieces) {
		current := 0
		for _, member := range joined.members {
			for _, slice := range layout.Slices {
				span := keys.FromProto(slice.Range)
				if span.Contains(member.span.Start) && m.pathTo(layout, slice.Pullers) == joined.path() && slices.Equal(m.ranges.Clip(span), member.ranges) {
					member.pullers.Store(&slice.Pullers)
					current++
				}
			}
		}
		if current < len(joined.members) {
			m.separate(joined)
		}
	}
}

func (m *merger) replace(gone []*piece, with ...*piece) {
	m.retire(gone)
	m.pieces = append(slices.DeleteFunc(m.pieces, func(p *piece) bool { return slices.Contains(gone, p) }), with...)
}

// spans returns one for each slice that p has keys in. Its progress says nothing of the keys between them.
func (p *piece) spans() (spans []keys.Range) {
	if p.members == nil {
		return []keys.Range{p.span}
	}
	for _, member := range p.members {
		spans = append(spans, member.span)
	}
	return spans
}
