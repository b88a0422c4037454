package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

var errCaughtUp = errors.New("caught up")

// consumer checks every promise against the fake cluster's store. A broken one ends the stream.
type consumer struct {
	cluster *fakeCluster
	memory  *budget.Bytes
	// It stalls at one batch in stallEvery.
	stallEvery int
	zone       string

	// got lists each key's timestamps, beginning with its snapshot row's.
	got map[string][]uint64
	// rowTS is the timestamp of each key's row in a rolling snapshot, which got then leaves out.
	rowTS            map[string]uint64
	at               position.Position
	floor, watermark uint64
	scanning         bool
	rewinds          int
	waitingFor       string
	peakMemory       int64
}

func newConsumer(c *fakeCluster, memoryBytes int64) *consumer {
	return &consumer{cluster: c, memory: budget.New(memoryBytes), got: make(map[string][]uint64), rowTS: make(map[string]uint64), at: position.Position{TS: c.startTS, Unscanned: c.ranges}}
}

// read opens a stream at the last checkpoint, with no last watermark, and reads until the watermark reaches until.
func (c *consumer) read(ctx context.Context, until time.Duration) error {
	c.replay(c.cluster.ranges, c.at.TS)
	maps.DeleteFunc(c.rowTS, func(_ string, ts uint64) bool { return ts > c.at.TS })
	if !c.cluster.rolling {
		c.replay(c.at.Unscanned, 0)
	}
	c.floor, c.scanning = now(), len(c.at.Unscanned) > 0
	layout, _ := c.cluster.Layout(ctx, 0)
	err := Run(ctx, Config{
		Cluster: c.cluster, Zone: c.zone, Memory: c.memory, Changes: c.changes,
		Plan: &pullerv1.Plan{
			Reader: &pullerv1.Reader{Name: "orders"}, Ranges: c.cluster.ranges.Proto(), Layout: layout,
			ResumeTs: c.at.TS, Unscanned: c.at.Unscanned.Proto(), WatermarkFloor: c.floor, Rolling: c.cluster.rolling,
		},
		Event: func(event *fairfeedv1.SubscribeResponse) error {
			if err := c.event(event); err != nil || c.watermark < tso.Add(c.cluster.startTS, until) {
				return err
			}
			return errCaughtUp
		},
	})
	c.cluster.mu.Lock()
	defer c.cluster.mu.Unlock()
	for puller, legs := range c.cluster.open {
		if legs != 0 {
			return fmt.Errorf("%d legs at %s outlived the stream", legs, puller)
		}
	}
	if c.memory.Used() != 0 {
		return fmt.Errorf("%d bytes outlived the stream", c.memory.Used())
	}
	return err
}

// replay expects the changes of ranges above ts again.
func (c *consumer) replay(ranges keys.Set, ts uint64) {
	for k, got := range c.got {
		if ranges.Contains(k) {
			c.got[k] = slices.DeleteFunc(got, func(have uint64) bool { return have > ts })
		}
	}
}

func (c *consumer) changes(encoded []byte) error {
	c.peakMemory = max(c.peakMemory, c.memory.Used())
	if c.cluster.oneIn(c.stallEvery) {
		time.Sleep(time.Duration(c.cluster.roll(5000)) * time.Millisecond)
	}
	for row := range change.All(encoded) {
		k := string(row.Key)
		got, isSnapshot := c.got[k], row.Op == fairfeedv1.Change_SNAPSHOT
		switch {
		case c.cluster.rolling && isSnapshot:
			if !c.scanning || len(got) > 0 && row.CommitTS < got[len(got)-1] {
				return fmt.Errorf("%s: a row at %d follows %v", k, row.CommitTS, got)
			}
			c.rowTS[k] = cmp.Or(c.rowTS[k], row.CommitTS)
			continue
		case c.cluster.rolling && len(got) == 0:
		case isSnapshot != (len(got) == 0), isSnapshot && (!c.scanning || row.CommitTS != c.cluster.startTS):
			return fmt.Errorf("%s: %v at %d follows %d rows", k, row.Op, row.CommitTS, len(got))
		case !isSnapshot && row.CommitTS <= got[len(got)-1]:
			return fmt.Errorf("%s: %d follows %d", k, row.CommitTS, got[len(got)-1])
		}
		c.got[k] = append(got, row.CommitTS)
	}
	return nil
}

func (c *consumer) event(event *fairfeedv1.SubscribeResponse) error {
	switch e := event.Event.(type) {
	case *fairfeedv1.SubscribeResponse_Checkpoint:
		return c.checkpoint(e.Checkpoint)
	case *fairfeedv1.SubscribeResponse_SnapshotFinished:
		if !c.scanning || !c.cluster.rolling && e.SnapshotFinished.SnapshotTs != c.cluster.startTS {
			return fmt.Errorf("unexpected %v", event)
		}
		c.scanning = false
		return c.has(position.Position{TS: e.SnapshotFinished.SnapshotTs})
	case *fairfeedv1.SubscribeResponse_Rewind:
		if e.Rewind.Ts < c.at.TS {
			return fmt.Errorf("a rewind to %d follows a checkpoint at %d", e.Rewind.Ts, c.at.TS)
		}
		c.rewinds++
		c.replay(keys.SetFromProto(e.Rewind.Ranges), e.Rewind.Ts)
	case *fairfeedv1.SubscribeResponse_Heartbeat:
		c.waitingFor = e.Heartbeat.WaitingFor
	}
	return nil
}

func (c *consumer) checkpoint(checkpoint *fairfeedv1.Checkpoint) error {
	_, at, err := position.Decode(checkpoint.Position)
	if outline := c.cluster.ranges.Outline(at.Unscanned); len(at.Unscanned) > len(outline) {
		return fmt.Errorf("the position %v could be as short as %v", at, outline)
	}
	at.Unscanned = at.Unscanned.Intersect(c.cluster.ranges) // as a puller reads it
	watermark := at.TS
	if c.scanning || at.TS < c.floor {
		watermark = 0
	}
	switch {
	case err != nil:
		return err
	case at.TS < c.at.TS || len(at.Unscanned.Subtract(c.at.Unscanned)) > 0:
		return fmt.Errorf("the position went back from %v to %v", c.at, at)
	case c.scanning != (len(at.Unscanned) > 0) || c.scanning && !c.cluster.rolling && at.TS != c.cluster.startTS:
		return fmt.Errorf("the position is %v while scanning is %t", at, c.scanning)
	case checkpoint.ResumeTs != at.TS || checkpoint.Watermark != watermark || watermark != 0 && watermark < c.watermark:
		return fmt.Errorf("at %v, after watermark %d and with floor %d: %v", at, c.watermark, c.floor, checkpoint)
	}
	c.at, c.watermark = at, max(c.watermark, watermark)
	return c.has(at)
}

// has checks that everything at covers was delivered, and nothing else up to there.
func (c *consumer) has(at position.Position) error {
	upTo := func(all []uint64) []uint64 {
		n, _ := slices.BinarySearch(all, at.TS+1)
		return all[:n]
	}
	for k, commits := range c.cluster.commits {
		got := upTo(c.got[k])
		if c.cluster.rolling {
			known := len(got) > 0 || c.rowTS[k] != 0 && c.rowTS[k] <= at.TS
			if !slices.Equal(got, upTo(commits)) || !known && !at.Unscanned.Contains(k) {
				return fmt.Errorf("%s: at %v, it has a row at %d and %d of %d changes", k, at, c.rowTS[k], len(got), len(upTo(commits)))
			}
		} else if !at.Unscanned.Contains(k) && (len(got) == 0 || !slices.Equal(got[1:], upTo(commits))) {
			return fmt.Errorf("%s: at %v, %d of %d rows were delivered", k, at, len(got), 1+len(upTo(commits)))
		}
	}
	return nil
}
