package check

import (
	"context"
	"slices"
	"sync"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/clock"
)

// Edition is a subscription as one change in place left it. The first is as it was created.
type Edition struct {
	TS    uint64
	Parts []Keys
	// Rescan is what the change asked to have scanned again, sorted, and Divided whether it changed the parts.
	Rescan  []*fairfeedv1.KeyRange
	Divided bool
}

// Editions is what the consumers of a subscription that changes in place share.
// It is safe for concurrent use.
//
// Each edition that a consumer reads has a checker of its own, for the changes
// from where it resumed. What must hold across editions is checked at the end,
// by playing a log of all their events into replicas.
type Editions struct {
	mu struct {
		sync.Mutex
		list []Edition
		// asking is whether a change has been asked for and not yet answered.
		asking bool
		log    []logged
	}
}

// logged is one event of one consumer, without its values.
type logged struct {
	by   *Checker
	kind client.Kind
	rows []loggedRow
	keys Keys
	// ts is a checkpoint's resume_ts, or that of Opened.
	ts, watermark uint64
}

type loggedRow struct {
	key string
	ts  uint64
	op  fairfeedv1.Change_Op
}

// NewEditions begins with a subscription's parts at its creation.
func NewEditions(parts []Keys) *Editions {
	e := &Editions{}
	e.mu.list = []Edition{{Parts: parts}}
	return e
}

// Change adds the edition that ask returns, unless it fails. A stream that
// names that edition first waits for it.
func (e *Editions) Change(ask func(last Edition) (Edition, error)) error {
	e.mu.Lock()
	last := e.mu.list[len(e.mu.list)-1]
	e.mu.asking = true
	e.mu.Unlock()
	next, err := ask(last)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.mu.asking = false
	if err == nil {
		e.mu.list = append(e.mu.list, next)
	}
	return err
}

// find returns the number of the edition at ts, or -1, and a part's keys in it.
// A request that was repeated may have left earlier timestamps for the same edition.
func (e *Editions) find(ctx context.Context, ts uint64, part uint32) (number int, keys Keys, err error) {
	err = clock.Until(ctx, func() bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		number = slices.IndexFunc(e.mu.list, func(edition Edition) bool { return edition.TS >= ts })
		if number >= 0 && int(part) < len(e.mu.list[number].Parts) {
			keys = e.mu.list[number].Parts[part]
		}
		return number >= 0 || !e.mu.asking
	})
	return number, keys, err
}

func (c *Checker) log(event logged) {
	e := c.config.Editions
	if e == nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	event.by = c
	e.mu.log = append(e.mu.log, event)
}

// For returns the checker of a stream that opens at an edition: c itself, unless that is another.
// It may be called while c is in use.
func (c *Checker) For(ctx context.Context, edition, resumeTS uint64) (*Checker, error) {
	config := c.config
	if config.Editions == nil {
		return c, nil
	}
	number, keys, err := config.Editions.find(ctx, edition, config.Keys.Part)
	if err != nil || number == c.edition {
		return c, err
	}
	// With no keys, every row of an unknown edition is a violation.
	keys.Part = config.Keys.Part
	config.Keys, config.StartTS, config.Snapshot, config.Rolling, config.later = keys, resumeTS, true, true, true
	return c.newChecker(config, number), nil
}

// Drop records a Clear or a Reassigned. Until a change, only a snapshot that no checkpoint has rows of may bring one, as its stream opens.
func (c *Checker) Drop(kind client.Kind, keys Keys) {
	if c.edition == 0 && (!c.config.Snapshot || c.savedRows || c.Rows > c.rowsAtOpen) {
		c.Violate("told to drop keys, though the subscription had not changed")
	}
	c.log(logged{kind: kind, keys: keys})
}
