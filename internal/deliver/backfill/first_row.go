package backfill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const seekPatience = 15 * time.Second

var (
	seekBackoff = wait.Backoff{First: 20 * time.Millisecond, Max: time.Second}
	errNotYet   = errors.New("the keys have no leader, or are locked")
)

// FirstRow returns the first in span as of ts, or no key. It reads one row where a job would read pages of many shards.
// It gives up on a shard after seekPatience, and does not check the GC safepoint.
func (p *Pool) FirstRow(ctx context.Context, span keys.Range, ts uint64, keyOnly bool) (key, value []byte, err error) {
	request := tikv.PageRequest{Span: span, TS: ts, MaxRows: 1, MaxBytes: minPageBytes, KeyOnly: keyOnly, Bypass: tikv.Bypass{TS: ts}}
	for key == nil && err == nil && !request.Span.Empty() {
		key, value, err = p.seekPatiently(ctx, &request)
	}
	return key, value, err
}

func (p *Pool) seekPatiently(ctx context.Context, request *tikv.PageRequest) (key, value []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, seekPatience)
	defer cancel()
	for failures := 1; ; failures++ {
		if key, value, err = p.seek(ctx, request); err == nil {
			return key, value, nil
		}
		if !seekBackoff.Sleep(ctx, failures) {
			return nil, nil, fmt.Errorf("read the shard of key hex:%x: %w", request.Span.Start, err)
		}
	}
}

// seek asks one shard. If that has no row, it moves request on.
func (p *Pool) seek(ctx context.Context, request *tikv.PageRequest) (key, value []byte, _ error) {
	routes, _, err := p.Store.Lookup(ctx, keys.Set{request.Span}, 1)
	if err != nil || len(routes) == 0 || routes[0].Node == 0 || !routes[0].Range.Contains(request.Span.Start) {
		return nil, nil, errors.Join(errNotYet, err)
	}
	ticket, err := p.Slots.Acquire(ctx, slots.Task{Node: routes[0].Node, Class: queue.History})
	if err != nil {
		return nil, nil, err
	}
	one := *request
	one.Route, one.Span = routes[0], request.Span.Intersect(routes[0].Range)
	page, err := p.Store.ReadPage(ctx, one)
	defer bufpool.Put(page.Changes)
	switch ticket.Release(); {
	case err != nil:
		return nil, nil, err
	case page.Rows > 0:
		var row change.Change
		change.Next(page.Changes, &row)
		return bytes.Clone(row.Key), bytes.Clone(row.Value), nil
	}
	var blocked bool
	if request.Span.Start = page.End; len(page.Locks) > 0 {
		request.Bypass, blocked, err = p.Store.ResolveForRead(ctx, request.TS, page.Locks, request.Bypass)
	}
	if blocked {
		err = errNotYet
	}
	return nil, nil, err
}
