package tables

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/fairfeed/fairfeed/client"
)

// rawCopy keeps raw keys in both ways that the manual allows: in order at each checkpoint, and by versions as they come.
type rawCopy struct {
	rows    map[string]string
	waiting []client.Change
	// newest is each key's highest version, and clears every clear. They outlast a stream, and last is of one.
	newest map[string]client.Change
	clears []client.Event
	last   map[string]uint64
	// applied counts the clears that rows has had.
	applied int
	seen    []state
}

func newRawCopy() *rawCopy {
	return &rawCopy{rows: make(map[string]string), newest: make(map[string]client.Change)}
}

// consume reads from the acknowledged position, and acknowledges all that it commits.
func (r *rawCopy) consume(ctx context.Context, api *client.Client, name string, options client.Options, stop func() bool) error {
	options.LastWatermark = max(r.watermark(), 1)
	stream, err := api.Subscribe(ctx, name, options)
	if err != nil {
		return err
	}
	defer stream.Close()
	for !stop() {
		event, err := stream.Next(ctx)
		if err == nil {
			err = r.handle(event)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if event.Kind == client.Checkpoint {
			stream.Ack(event.Position)
		}
	}
	return stream.Flush(ctx)
}

func (r *rawCopy) watermark() uint64 {
	if len(r.seen) == 0 {
		return 0
	}
	return r.seen[len(r.seen)-1].ts
}

func (r *rawCopy) handle(event client.Event) error {
	switch event.Kind {
	case client.Opened:
		r.waiting, r.last, r.applied = nil, make(map[string]uint64), len(r.clears)
	case client.Rewind:
		r.rewind(event)
	case client.Clear:
		r.clears = append(r.clears, event)
		if i := slices.IndexFunc(r.waiting, func(c client.Change) bool { return event.Keys.Contains(c.Key) }); i >= 0 {
			return fmt.Errorf("a clear at %d follows a change at %d that no checkpoint covers", event.TS, r.waiting[i].CommitTS)
		}
	case client.Rows:
		for c := range event.Changes() {
			key := string(c.Key)
			if c.CommitTS < r.last[key] || c.CommitTS == r.last[key] && c.Op != client.Snapshot {
				return fmt.Errorf("key %q comes at %d after %d", key, c.CommitTS, r.last[key])
			}
			if r.last[key], r.waiting = c.CommitTS, append(r.waiting, c); c.CommitTS >= r.newest[key].CommitTS {
				r.newest[key] = c
			}
		}
	case client.Checkpoint:
		r.commit(event)
	}
	return nil
}

func (r *rawCopy) rewind(event client.Event) {
	for _, bounds := range event.Ranges {
		has := func(key string) bool {
			return key >= string(bounds.Start) && (len(bounds.End) == 0 || key < string(bounds.End))
		}
		maps.DeleteFunc(r.last, func(key string, _ uint64) bool { return has(key) })
		r.waiting = slices.DeleteFunc(r.waiting, func(c client.Change) bool {
			return c.CommitTS > event.TS && c.Op != client.Snapshot && has(string(c.Key))
		})
	}
}

func (r *rawCopy) commit(checkpoint client.Event) {
	for ; r.applied < len(r.clears); r.applied++ {
		maps.DeleteFunc(r.rows, func(key, _ string) bool { return r.clears[r.applied].Keys.Contains([]byte(key)) })
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(c client.Change) bool {
		if c.CommitTS > checkpoint.TS {
			return false
		}
		if r.rows[string(c.Key)] = string(c.Value); c.Op == client.Delete {
			delete(r.rows, string(c.Key))
		}
		return true
	})
	if checkpoint.Watermark != 0 {
		r.seen = append(r.seen, state{checkpoint.Watermark, fmt.Sprintf("%q", r.rows)})
	}
}

// byVersions returns what the readers' rule gives within one epoch.
func (r *rawCopy) byVersions() string {
	rows := make(map[string]string)
	for key, c := range r.newest {
		voids := func(cleared client.Event) bool { return c.CommitTS < cleared.TS && cleared.Keys.Contains(c.Key) }
		if c.Op != client.Delete && !slices.ContainsFunc(r.clears, voids) {
			rows[key] = string(c.Value)
		}
	}
	return fmt.Sprintf("%q", rows)
}
