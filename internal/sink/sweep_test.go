package sink

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// versionedCopy follows the readers' rule.
type versionedCopy struct {
	destination.Writer
	epoch uint64
	rows  map[string]destination.Version
	acked destination.Checkpoint
}

func (c *versionedCopy) Begin(epoch uint64) { c.epoch = epoch }

func (c *versionedCopy) Write(changes iter.Seq[change.Change]) error {
	for one := range changes {
		c.rows[string(one.Key)] = destination.Version{Epoch: c.epoch, CommitTS: one.CommitTS}
	}
	return nil
}

func (c *versionedCopy) Clear(cleared keys.Share, beforeTS uint64) error {
	maps.DeleteFunc(c.rows, func(key string, v destination.Version) bool {
		return cleared.Contains([]byte(key)) && v.Below(destination.Version{Epoch: c.epoch, CommitTS: beforeTS})
	})
	return nil
}

func (c *versionedCopy) Flush(checkpoint destination.Checkpoint) error {
	c.acked = checkpoint
	return nil
}

type oneEvent client.Event

func (e oneEvent) Next(context.Context) (client.Event, error) { return client.Event(e), nil }

// The stream tells of the clear only once, as of a DDL. Owners crash and epochs begin at random, and the scan goes in any order.
func TestAReloadTakesOnlyTheStaleRowsWhateverInterruptsIt(t *testing.T) {
	const letters, reloadTS = "abcdefghijklmnop", 100
	all := keys.Share{Ranges: keys.Set{{Start: "a", End: "q"}}}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		copied, stays := &versionedCopy{rows: map[string]destination.Version{}}, map[string]bool{}
		for _, letter := range letters {
			copied.rows[string(letter)], stays[string(letter)] = destination.Version{Epoch: 1, CommitTS: random.Uint64N(reloadTS)}, random.IntN(3) > 0
		}
		var p *pump
		at, epoch := position.Position{TS: reloadTS, Unscanned: all.Ranges}, uint64(1)
		checkpoint := func() client.Event {
			token, err := position.Encode(new(pullerv1.Reader), at)
			sinktest.Must(t, err)
			return client.Event{Kind: client.Checkpoint, Position: token, TS: at.TS}
		}
		send := func(events ...client.Event) {
			for _, event := range events {
				sinktest.Must(t, p.events(oneEvent(event))(t.Context()))
			}
		}
		takeOver := func(unswept keys.Set) {
			p = &pump{writer: copied, flushed: func(destination.Checkpoint, int) {}, unswept: clearing{all.Intersect(unswept), at.TS}}
			p.sweeper = &sweeper{postponable: func() (keys.Set, keys.Share, error) { return all.Ranges, all, nil }}
			send(client.Event{Kind: client.Opened, Epoch: epoch, TS: at.TS})
		}
		takeOver(nil)
		send(client.Event{Kind: client.Clear, Keys: &all, TS: reloadTS}, checkpoint())
		for sinktest.Must(t, p.flush()); len(copied.acked.Owed()) > 0; {
			switch key := string(letters[random.IntN(len(letters))]); random.IntN(12) {
			case 0:
				_, at, _ = position.Decode(copied.acked.Position)
				takeOver(at.Unscanned)
				send(checkpoint())
			case 1:
				epoch++
				send(client.Event{Kind: client.Opened, Epoch: epoch, TS: at.TS})
			case 2, 3:
				sinktest.Must(t, p.flush())
			default:
				if at.TS += random.Uint64N(2); stays[key] && at.Unscanned.Contains(key) {
					sinktest.Must(t, p.write(slices.Values([]client.Change{{Key: []byte(key), CommitTS: at.TS, Op: fairfeedv1.Change_SNAPSHOT}})))
				}
				at.Unscanned = at.Unscanned.Subtract(keys.Set{{Start: key, End: string(key[0] + 1)}})
				send(checkpoint())
			}
			for key, isLive := range stays {
				if _, held := copied.rows[key]; isLive && !held || !isLive && held && !copied.acked.Owed().Contains(key) {
					t.Fatalf("seed %d: %s is live: %t, and in the copy: %t", seed, key, isLive, held)
				}
			}
		}
	}
}

func TestOnlyRowsThatKeepTheirKeysOutlastASchemaChange(t *testing.T) {
	parted := func(id int64, partitions ...int64) *fairfeedv1.Table {
		table := sinktest.Table(id, "t")
		for _, id := range partitions {
			table.Partitioning = &fairfeedv1.Partitioning{Partitions: append(table.Partitioning.GetPartitions(), &fairfeedv1.Partitioning_Partition{Id: id})}
		}
		return table
	}
	everything := keys.Set{keys.Everything}
	for name, test := range map[string]struct {
		change *fairfeedv1.TableChange
		late   keys.Set
		want   string
	}{
		"a conversion":     {&fairfeedv1.TableChange{Before: parted(5), After: parted(5), Emptied: true, Snapshot: true}, everything, "false [] 1"},
		"under a filter":   {&fairfeedv1.TableChange{Before: parted(5), After: parted(5), Emptied: true, Snapshot: true}, nil, "true [] 0"},
		"a truncation":     {&fairfeedv1.TableChange{Before: parted(5), After: parted(6), Emptied: true}, everything, "true [] 0"},
		"another table":    {&fairfeedv1.TableChange{Before: parted(5, 7), After: parted(6, 7), Emptied: true, Snapshot: true}, everything, "true [] 0"},
		"a partition goes": {&fairfeedv1.TableChange{Before: parted(5, 6, 7), After: parted(5, 7), Emptied: true, Snapshot: true}, everything, "false [6] 1"},
	} {
		s := &sweeper{postponable: func() (keys.Set, keys.Share, error) { return test.late, keys.Share{Ranges: everything}, nil }}
		told, err := s.postponeReloads(9, []*fairfeedv1.TableChange{test.change})
		sinktest.Must(t, err)
		if got := fmt.Sprint(told[0].Emptied, " ", told[0].EmptiedPartitions, " ", len(s.waiting)); got != test.want {
			t.Errorf("%s: got %s, want %s", name, got, test.want)
		}
	}
}
