package verify

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/tally"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const settledBytes = 8 << 20

// settled is a destination.Running that stands still. Its rows are read once. Each is then the store's as of some time between
// the checkpoint and the end of that reading, so the changes of that span make them all the store's as of its end.
// The rows that those changes touch are right by construction, and are checked by the next comparison.
type settled struct {
	destination.Running
	rows *tally.Tally[settledRow]
	// changed is how many rows the last Scan took to be right.
	changed *int
}

// unchecked describes what the comparison has passed over.
func (s settled) unchecked() ([]string, error) {
	const mostListed = 100
	all, err := s.Unchecked()
	if *s.changed > 0 {
		all = append(all, fmt.Sprintf("%d rows that changed while the copy was read", *s.changed))
	}
	all = slices.Compact(slices.Sorted(slices.Values(all)))
	return all[:min(len(all), mostListed)], err
}

// settledRow is what a copy has of one of the store's keys. That may be several rows, under other keys of its own.
type settledRow struct {
	digest          uint64
	isRow, isChange bool
}

func (r settledRow) Then(later settledRow) settledRow {
	if later.isChange || later == r { // A scan may repeat a row.
		return later
	}
	return settledRow{digest: r.digest + later.digest, isRow: true}
}

func (settledRow) Size() int { return 0 }

var bit = map[bool]byte{true: 1}

func (r settledRow) Append(data []byte) []byte {
	return append(binary.AppendUvarint(data, r.digest), bit[r.isRow], bit[r.isChange])
}

func (settledRow) Read(r *tally.Reader) settledRow {
	return settledRow{r.Number(), r.Number() == 1, r.Number() == 1}
}

// settle moves the comparison's watermark to where the reading ends.
func (c *comparison) settle(ctx context.Context, s settled) error {
	c.Progress.Begin("reading the copy")
	if err := s.Running.Scan(nil, func(e *destination.Entry) {
		c.Progress.rows[inCopy].Add(1)
		s.rows.Add(string(e.Key), settledRow{digest: e.Digest, isRow: true})
	}); err != nil {
		return fmt.Errorf("reading the copy: %w", err)
	}
	end, err := c.Now(ctx)
	if err == nil {
		err = c.followTo(ctx, s, end)
	}
	if _, isCutShort := s.rows.Rest(); err == nil && isCutShort {
		return errors.New("the copy's keys, with 20 bytes for each, outgrow a quarter of --disk-limit; raise that")
	}
	return err
}

func (c *comparison) followTo(ctx context.Context, s settled, end uint64) error {
	batches, closeAll, err := c.peek(ctx, 0, position.Position{TS: c.watermarks[0]})
	if err != nil {
		return err
	}
	defer closeAll()
	var tracker row.Tracker
	for c.watermarks[0] < end {
		batch, err := batches.Next(ctx)
		switch {
		case err != nil:
			return fmt.Errorf("reading the store's changes: %v", err) //nolint:errorlint // Its code is not the comparison's.
		case batch.Epoch != c.Reader.Epoch || len(batch.Clear) > 0:
			return ErrChanged
		case slices.ContainsFunc(batch.TableChanges, func(c *fairfeedv1.TableChange) bool { return c.Emptied || c.Snapshot || c.EmptiedPartitions != nil }):
			return errors.New("a DDL has emptied or reloaded a table while the copy was read; verify it again")
		case batch.Tables != nil:
			tracker.List(batch.Tables, false)
		}
		tracker.Change(batch.TableChanges)
		if err := s.follow(batch, tracker.Current()); err != nil {
			return err
		}
		c.watermarks[0] = batch.TS
	}
	return nil
}

func (s settled) follow(batch *client.Batch, tables *row.Tables) error {
	var decoded row.Row
	var buffer row.Buffer
	for c, err := range batch.Changes() {
		changed := settledRow{isChange: true}
		if buffer.Reset(); err == nil && c.Op != fairfeedv1.Change_DELETE {
			if err = tables.Decode(&decoded, &buffer, &c); err == nil {
				changed.digest, changed.isRow = s.Expect(&c, decoded.Table, decoded.Values).Digest, true
			}
		}
		if err != nil {
			return err
		}
		s.rows.Add(string(c.Key), changed)
	}
	return nil
}

func (s settled) Scan(tableOf func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) error {
	*s.changed = 0
	return s.rows.Each(func(rows map[string]settledRow) error {
		for key, r := range rows {
			if r.isChange {
				*s.changed++
			}
			if r.isRow {
				visit(&destination.Entry{Table: tableOf([]byte(key)), Key: []byte(key), Digest: r.digest})
			}
		}
		return nil
	})
}
