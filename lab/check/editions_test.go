package check

import (
	"context"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

// story plays a subscription that changes, with one named fault or none.
type story struct {
	*world
	editions *Editions
	config   Config
	fault    string
	// planted is whether the story came to its fault.
	planted bool
}

func (s *story) has(fault string) bool {
	s.planted = s.planted || s.fault == fault
	return s.fault == fault
}

func (s *story) change(at uint64, edition Edition) {
	edition.TS = start + at*step + 1
	_ = s.editions.Change(func(Edition) (Edition, error) { return edition, nil })
}

// part sends a checker only what is among its keys.
type part struct{ session }

func (s *story) newPart(keys Keys) *part {
	config := s.config
	config.Keys = keys
	return &part{session{Checker: New(config), world: s.world}}
}

func (p *part) reopen(edition, resume uint64) {
	p.Checker, _ = p.For(context.Background(), start+edition*step+1, start+resume*step)
	p.Open()
}

func within(keys Keys, rows []client.Change) []client.Change {
	return slices.DeleteFunc(slices.Clone(rows), func(c client.Change) bool { return !keys.Contains(c.Key) })
}

// catchUp sends the changes between two steps, the rows of some keys, and the watermark.
func (p *part) catchUp(from, to uint64, scanned ...Keys) {
	p.send(within(p.config.Keys, p.between(from, to)))
	for _, keys := range scanned {
		p.send(within(p.config.Keys, within(keys, p.rowsAt(to))))
	}
	p.mark(to)
}

func (s *story) play() string {
	span := func(from, to float64) Keys {
		return Keys{Ranges: []*fairfeedv1.KeyRange{{Start: s.workload.KeyAt(from), End: s.workload.KeyAt(to)}}}
	}
	removed, rescanned, added, last := span(1, 2), span(2, 3), span(6, 10), Keys{Ranges: slices.Concat(span(2, 4).Ranges, span(6, 10).Ranges)}
	s.editions = NewEditions([]Keys{span(1, 4)})
	s.config = Config{Workload: s.workload, StartTS: start, Editions: s.editions, FirstReceipt: func(uint64, uint64) {}}
	first := s.newPart(span(1, 4))
	first.Open()
	if s.has("a clear comes unasked") {
		first.Drop(client.Clear, span(9, 10))
	}
	first.catchUp(0, 1)

	s.change(1, Edition{Parts: []Keys{last}, Rescan: rescanned.Ranges})
	for stream := range 2 { // the first one crashes before any checkpoint
		first.reopen(1, 1)
		if !s.has("a removed range is not cleared") && (stream == 0 || !s.has("a clear is not repeated after a crash")) {
			first.Drop(client.Clear, removed)
		}
		if !s.has("a rescanned range is not cleared") {
			first.Drop(client.Clear, rescanned)
		}
	}
	scanned := []Keys{rescanned, added}
	switch {
	case s.has("an added range is not scanned"):
		scanned = scanned[:1]
	case s.has("a rescanned range is only cleared"):
		scanned = scanned[1:]
	case s.has("a kept range is scanned too"):
		scanned = append(scanned, span(3, 4))
	case s.has("a removed key still comes"):
		first.send(within(removed, s.between(1, steps)))
	}
	first.catchUp(1, 2, scanned...)
	first.catchUp(2, 4)

	// The added range is divided by hash. Only step 3 was acknowledged.
	halves := []Keys{{span(2, 4).Ranges, added.Ranges, 0, 2}, {nil, added.Ranges, 1, 2}}
	s.change(4, Edition{Parts: halves, Divided: true})
	second, resume := s.newPart(Keys{Part: 1}), uint64(3)
	if s.has("a new part resumes too late") {
		resume = 6
	}
	first.reopen(4, 3)
	if !s.has("a part is not told what it lost") {
		first.Drop(client.Reassigned, halves[0])
	}
	second.reopen(4, resume)
	if s.has("a part clears another's keys") {
		second.Drop(client.Clear, added)
	}
	second.Drop(client.Clear, halves[1])
	if s.has("a watermark falls across editions") {
		first.mark(3)
	}
	first.catchUp(3, 6)
	second.catchUp(resume, 6, added)
	first.catchUp(6, steps)
	second.catchUp(6, steps)

	s.editions.Finish(s.config, NewRecord(s.workload, s.clients))
	return first.verdict() + second.verdict()
}

func TestEachFaultInAChangeIsCaught(t *testing.T) {
	w := newWorld(t, "store.data.0.rows_per_shard=40")
	if got := (&story{world: w}).play(); got != "" {
		t.Fatal(got)
	}
	for fault, want := range map[string]string{
		"a clear comes unasked":                 "had not changed",
		"a removed range is not cleared":        "its copy still has it",
		"a clear is not repeated after a crash": "its copy still has it",
		"a rescanned range is not cleared":      "neither added nor cleared",
		"an added range is not scanned":         "lacks it",
		"a rescanned range is only cleared":     "lacks it",
		"a kept range is scanned too":           "neither added nor cleared",
		"a removed key still comes":             outOfRange,
		"a new part resumes too late":           "past a change after the saved position",
		"a part is not told what it lost":       "its copy still has it",
		"a part clears another's keys":          "shared copy lacks it",
		"a watermark falls across editions":     "the watermark went back",
	} {
		s := &story{world: w, fault: fault}
		if got := s.play(); !s.planted || !strings.Contains(got, want) {
			t.Errorf("%s: want %q, got %q", fault, want, got)
		}
	}
}
