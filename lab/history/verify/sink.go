package verify

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// partition checks what arrived in one Kafka partition, or at a whole webhook or folder.
type partition struct {
	*sink
	// keys are those of the truth that belong here.
	keys map[string]bool
	// readers keep their copies through every epoch. Each is named for a violation to quote.
	readers map[string]reader

	// read is the deliveries so far.
	read []*record.Delivery

	// clears holds all that came in each epoch, sooner or later.
	clears map[uint64][]record.Cleared
	// lastWhole is the highest epoch in which every part gave a watermark, sooner or later.
	lastWhole uint64

	// scanned holds the first watermark of each key that was added with a scan.
	scanned map[addedKey]uint64

	arrived  map[change]bool
	versions map[keyVersion]record.Value
	written  map[writtenRow]bool
	requests map[string]*record.Delivery
	// current indexes the delivery being checked. lastRound has, by epoch, one from which on every part has a watermark.
	current   int
	lastRound map[uint64]int
	sessions  map[int]uint64
	// watermarks holds the highest of each part, and owed the changes, to any keys, that it has yet to cover in each epoch.
	watermarks map[partOf]uint64
	owed       map[partOf][]change
	// highest is the highest epoch that has arrived, and reached holds its parts' watermarks.
	highest uint64
	reached map[int]uint64
}

type addedKey struct {
	key string
	by  *epoch
}

type keyVersion struct {
	key string
	record.Version
}

// writtenRow is what files may hold only once.
type writtenRow struct {
	change
	op         record.Op
	series     *epoch
	generation uint64
}

type partOf struct {
	part       int
	epoch      *epoch
	generation uint64
}

func (s *sink) checkPartition(number int) {
	p := &partition{
		sink: s, keys: map[string]bool{}, readers: map[string]reader{},
		arrived: map[change]bool{}, versions: map[keyVersion]record.Value{}, written: map[writtenRow]bool{}, requests: map[string]*record.Delivery{},
		sessions: map[int]uint64{}, watermarks: map[partOf]uint64{}, owed: map[partOf][]change{}, reached: map[int]uint64{},
		scanned: map[addedKey]uint64{}, clears: map[uint64][]record.Cleared{},
	}
	// After a move with no snapshot, a copy is made of what all the destinations got.
	byRule := newRuleReader()
	for _, earlier := range s.inherited() {
		for i := range earlier.Deliveries {
			if d := &earlier.Deliveries[i]; d.Partition == number {
				p.read = append(p.read, d)
				byRule.apply(d)
			}
		}
	}
	p.readers["a reader who follows the rule"] = byRule
	javaPartitioner := kgo.StickyKeyPartitioner(nil).ForTopic("")
	for _, key := range s.truth.keys {
		p.keys[key] = javaPartitioner.Partition(&kgo.Record{Key: []byte(key)}, s.Partitions) == number
	}
	if s.Destination == record.Kafka {
		p.readers["a reader who applies a partition in order"] = newPlainReader(false)
		p.readers["a reader who ignores notices"] = newPlainReader(true)
	}
	withWatermark := map[uint64]int{} // a bit for each part
	roundBegan := map[uint64]int{}
	p.lastRound = map[uint64]int{}
	for i := range s.Deliveries {
		if d := &s.Deliveries[i]; d.Partition == number {
			p.clears[d.Epoch] = append(p.clears[d.Epoch], d.Clears...)
			if d.Watermark == 0 {
				continue
			}
			if withWatermark[d.Epoch] == 0 {
				roundBegan[d.Epoch] = i
			}
			if withWatermark[d.Epoch] |= 1 << d.Part; withWatermark[d.Epoch] == 1<<d.Parts-1 {
				p.lastWhole, p.lastRound[d.Epoch], withWatermark[d.Epoch] = max(p.lastWhole, d.Epoch), roundBegan[d.Epoch], 0
			}
		}
	}
	for i := range s.Deliveries {
		if d := &s.Deliveries[i]; d.Partition == number {
			s.where, p.current = fmt.Sprint("delivery ", i), i
			p.receive(d)
		}
	}
	s.where = fmt.Sprint("the end of partition ", number)
	p.readers["a reader who got everything shuffled, and some of it twice"] = readShuffled(p.read)
	p.checkEnd()
}

func readShuffled(deliveries []*record.Delivery) reader {
	random, r := rand.New(rand.NewPCG(uint64(len(deliveries)), 0)), newRuleReader()
	for _, i := range random.Perm(len(deliveries)) {
		r.apply(deliveries[i])
		r.apply(deliveries[random.IntN(len(deliveries))])
	}
	return r
}

// epochOf returns the call that a delivery's epoch is the time of.
func (s *sink) epochOf(number uint64) *epoch {
	for _, e := range slices.Backward(s.epochs[1:]) {
		if e.Earliest <= number {
			return e
		}
	}
	return s.epochs[0]
}

func (p *partition) receive(d *record.Delivery) {
	if len(d.Rows) == 0 && len(d.Clears) == 0 && d.Watermark == 0 && d.Session == 0 {
		return // a create tries a webhook with an empty request
	}
	e := p.epochOf(d.Epoch)
	if d.Epoch < e.Earliest && p.Destination != record.Consume || d.Epoch > e.Latest && !e.Retried {
		p.fail(Versions, "no call was made at the epoch %d: the nearest, a %s, lasted from %d to %d", d.Epoch, e.Cause, e.Earliest, e.Latest)
	}
	if d.Part >= len(e.Parts) || d.Session != 0 && d.Parts != len(e.Parts) {
		p.fail(Parts, "it is from part %d of %d, but the %s that began its epoch left %d", d.Part, d.Parts, e.Cause, len(e.Parts))
		return
	}
	inTurn := p.checkTurn(d)
	if d.Epoch > p.highest {
		p.highest, p.reached = d.Epoch, map[int]uint64{}
	}
	p.result.Counts.SinkClears += min(len(d.Clears), 1)
	for _, row := range d.Rows {
		if !p.standsForClear(e, d.Epoch, row) {
			p.checkRow(e, d, row)
		}
		if p.Destination == record.Files {
			p.checkOnce(e, d, row)
		}
	}
	p.read = append(p.read, d)
	for _, r := range p.readers {
		r.apply(d)
	}
	if covered := max(d.Watermark, d.ResumeTS); covered != 0 {
		p.checkComplete(e, d, covered)
	}
	if d.Watermark != 0 && inTurn {
		p.checkMonotonic(e, d)
	}
	if d.Watermark != 0 && d.Epoch == p.highest {
		p.reached[d.Part] = max(p.reached[d.Part], d.Watermark)
		p.checkCopies(e, d.Part)
	}
}

// checkTurn reports whether a delivery is neither a repeat nor a former owner's. Only a webhook may get those.
func (p *partition) checkTurn(d *record.Delivery) (inTurn bool) {
	late := d.Session != 0 && d.Session < p.sessions[d.Part]
	p.sessions[d.Part] = max(p.sessions[d.Part], d.Session)
	if p.Destination != record.Webhook {
		if late {
			p.fail(Fenced, "session %d wrote after session %d", d.Session, p.sessions[d.Part])
		}
		return true
	}
	first, repeated := p.requests[d.RequestID]
	if !repeated {
		p.requests[d.RequestID] = d
	} else if first.Epoch != d.Epoch || first.Watermark != d.Watermark || len(first.Clears) != len(d.Clears) || !slices.Equal(first.Rows, d.Rows) {
		p.fail(Replay, "two different requests have the id %q", d.RequestID)
	}
	if late || repeated {
		p.result.Counts.OutOfTurn++
	}
	return !late && !repeated
}

// standsForClear reports whether a row is one of the deletes with which Kafka's sink spells out a clear.
// They come before its notice, so if the epoch ends in between, only a later epoch has a clear of that key, and
// none has if the sink leaves before its copy is whole again, or goes back to a state without that key.
// A key that is not followed may be deleted as a leftover, with no notice.
func (p *partition) standsForClear(e *epoch, number uint64, row record.Row) bool {
	if p.Destination != record.Kafka || row.Op != record.Delete {
		return false
	}
	fitsSomeClear := row.TS == 0 || slices.ContainsFunc(p.epochs, func(e *epoch) bool { return row.TS+1 == e.Edition })
	_, followed := e.keys[row.Key]
	if e.Cause != record.Created && (!followed && row.TS == 0 || p.Left && number > p.lastWhole && fitsSomeClear) {
		return true
	}
	becomesLeftover := func(later *epoch) bool {
		_, followed := later.keys[row.Key]
		return later.index > e.index && later.refills && !followed
	}
	cutShort := fitsSomeClear && p.current >= p.lastRound[number]
	if cutShort && slices.ContainsFunc(p.epochs, becomesLeftover) {
		return true
	}
	for of, clears := range p.clears {
		for _, c := range clears {
			if (of == number && row.TS == max(c.BeforeTS, 1)-1 || of > number && cutShort) && c.Keys.Contains(row.Key) {
				return true
			}
		}
	}
	return false
}

func (p *partition) checkRow(e *epoch, d *record.Delivery, row record.Row) {
	p.result.Counts.SinkRows++
	if _, followed := e.keys[row.Key]; !followed || p.Destination != record.Kafka && !e.mayHave(d.Part, row.Key) {
		p.fail(Genuine, "%q is not one of this part's keys in its epoch", row.Key)
	} else if !p.keys[row.Key] {
		p.fail(Parts, "Java's producer would not put %q in partition %d", row.Key, d.Partition)
	}
	id := keyVersion{row.Key, record.Version{Epoch: d.Epoch, TS: row.TS}}
	if other, seen := p.versions[id]; seen && other != row.Value {
		p.fail(Versions, "got %v, but that version has also come with the value %q", row, other)
	}
	p.versions[id] = row.Value
	written := p.truth.at(row.Key, row.TS)
	if row.Op == record.Snapshot {
		if row.Value != written.value || row.Value == "" || row.TS < e.StartTS && !e.Retried || row.TS > e.StartTS && e.exact {
			p.fail(Genuine, "got %v, but the start is %d and the row was then %q", row, e.StartTS, written.value)
		}
		return
	}
	p.arrived[change{row.Key, row.TS}] = true
	if row.TS == 0 || written.ts != row.TS || written.value != row.Value || written.op() != row.Op {
		p.fail(Genuine, "got %v, but the last commit by then was %s %q at %d", row, written.op(), written.value, written.ts)
	}
	if previous := p.truth.previous(p.PreviousValues, row); row.Previous != previous {
		p.fail(Previous, "got %v, want the previous value %q", row, previous)
	}
}

func (p *partition) checkOnce(e *epoch, d *record.Delivery, row record.Row) {
	id := writtenRow{change{row.Key, row.TS}, row.Op, e.series, d.Generation}
	if p.written[id] && (row.Op != record.Snapshot || e.exact) {
		p.fail(Replay, "%v was listed twice", row)
	}
	p.written[id] = true
	if row.Op != record.Snapshot && row.TS > d.ResumeTS {
		p.fail(Batches, "a marker that resumes at %d lists %v", d.ResumeTS, row)
	}
}

func (p *partition) checkComplete(e *epoch, d *record.Delivery, covered uint64) {
	if d.Generation != e.Generation {
		if !e.Retried {
			p.fail(Versions, "it is of generation %d, but its epoch is of generation %d", d.Generation, e.Generation)
		}
		return // a seek that got no answer made this generation, so its start is not known
	}
	of := partOf{d.Part, e, d.Generation}
	owed, begun := p.owed[of]
	if !begun {
		owed = p.truth.changes
	}
	for ; len(owed) > 0 && owed[0].ts <= covered; owed = owed[1:] {
		c := owed[0]
		if key, followed := e.keys[c.key]; followed && key.part == d.Part && p.keys[c.key] && c.ts > max(e.StartTS, key.lostThrough) && p.isOwed(c, key) && !p.arrived[c] {
			p.fail(Complete, "%q at %d did not come before %d was covered", c.key, c.ts, covered)
		}
	}
	p.owed[of] = owed
	for key, k := range e.keys {
		if added := (addedKey{key, k.addedBy}); d.Watermark != 0 && k.addedBy != nil && k.part == d.Part && p.scanned[added] == 0 {
			p.scanned[added] = d.Watermark
		}
	}
}

func (p *partition) isOwed(c change, key owedKey) bool {
	if key.addedBy == nil {
		return c.ts > key.since
	}
	first := p.scanned[addedKey{c.key, key.addedBy}]
	return first != 0 && c.ts > first
}

func (p *partition) checkMonotonic(e *epoch, d *record.Delivery) {
	of := partOf{d.Part, e.division, d.Generation}
	if d.Watermark < p.watermarks[of] {
		p.fail(Monotonic, "watermark %d came after %d", d.Watermark, p.watermarks[of])
	}
	p.watermarks[of] = max(p.watermarks[of], d.Watermark)
}

// checkCopies compares a part's keys with the store at its watermark. Once every part has one, no other key may be left.
func (p *partition) checkCopies(e *epoch, part int) {
	watermark, allWhole := p.reached[part], len(p.reached) == len(e.Parts)
	for _, name := range slices.Sorted(maps.Keys(p.readers)) {
		for _, key := range p.truth.keys {
			have := p.readers[name].row(key)
			if have.Op == record.Delete && p.truth.at(key, have.TS).ts != have.TS {
				have = record.Row{} // it stands for a clear, so its timestamp does not show that the key is up to date
			}
			switch owed, followed := e.keys[key]; {
			case !followed && allWhole && have.Value != "":
				p.fail(Replica, "%q is not followed after the %s that began epoch %d, but %s still has %v", key, e.Cause, e.index, name, have)
			case followed && owed.part == part && p.keys[key]:
				want := p.truth.at(key, watermark)
				if _, plain := p.readers[name].(*plainReader); plain && have.Value == "" && want.ts <= owed.elsewhere {
					continue // it reads only this topic
				}
				if isBehind(have, want, owed) && !p.excuses(e, key, have, watermark) {
					p.fail(Replica, "at watermark %d, after the %s that began epoch %d, the store has %q = %q from %d, but %s has %v", watermark, e.Cause, e.index, key, want.value, want.ts, name, have)
				}
			}
		}
	}
}

// isBehind reports whether a copy lacks a key's true version at a watermark. It may have a later one.
func isBehind(have record.Row, want version, owed owedKey) bool {
	if have.TS >= want.ts && have.TS != 0 {
		return false
	}
	return have.Value != "" || want.value != "" && (owed.whole || want.ts > owed.since)
}

// excuses reports whether a seek or a move with no snapshot explains why a copy lacks a key's version at a watermark:
// that change was skipped, or the copy is ahead, and from after the key was deleted.
func (s *sink) excuses(e *epoch, key string, have record.Row, watermark uint64) bool {
	return e.keys[key].wasSkipped(s.truth.at(key, watermark)) || e.mayBeAhead && have.Value == "" &&
		slices.ContainsFunc(s.truth.versions[key], func(v version) bool { return v.ts > watermark && v.value == "" })
}

// checkEnd judges the copies once more, now that every late request has landed.
func (p *partition) checkEnd() {
	if p.Left {
		return
	}
	last := p.lastEpoch()
	if e := p.epochOf(p.highest); e != last {
		p.fail(Delivered, "nothing came after the %s that began epoch %d", e.Cause, e.index)
		return
	}
	for part := range last.Parts {
		if p.reached[part] < p.history.EndTS {
			p.fail(Delivered, "part %d stopped at watermark %d, short of %d", part, p.reached[part], p.history.EndTS)
		} else {
			p.checkCopies(last, part)
		}
	}
}
