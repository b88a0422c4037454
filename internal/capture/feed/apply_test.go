package feed

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Two neighbouring shards on one node.
var left, right = route(1, 1, 1, "a", "m"), route(2, 1, 1, "m", "q")

// interleavings yields every merge of a and b that keeps the order within each.
func interleavings(a, b []tikv.Row) iter.Seq[[]tikv.Row] {
	return func(yield func([]tikv.Row) bool) {
		if len(a) == 0 || len(b) == 0 {
			yield(slices.Concat(a, b))
			return
		}
		for _, pair := range [][2][]tikv.Row{{a, b}, {b, a}} {
			for rest := range interleavings(pair[0][1:], pair[1]) {
				if !yield(slices.Concat(pair[0][:1], rest)) {
					return
				}
			}
		}
	}
}

func TestCatchUpInEveryInterleaving(t *testing.T) {
	scan := []tikv.Row{prewrite("b", "3", 130), committed("b", "2", 120), committed("b", "1", 110), prewrite("c", "no", 131), initialized}
	// The first is a heartbeat.
	live := []tikv.Row{prewrite("b", "3", 130), commit("b", 130, 135), rollback("c", 131), prewrite("b", "4", 140), commit("b", 140, 145)}
	for rows := range interleavings(scan, live) {
		withRig(t, plentyOfMemory, func(r *rig) {
			r.start(left)
			for _, row := range rows {
				r.send(left, row)
			}
			r.wantLogged("PUT b=1@110", "PUT b=2@120", "PUT b=3@135", "PUT b=4@145")
			r.readSafepoint(0)
			r.resolve(150, left)
			r.wantCoverage(left.Range, 100, 150)
			if r.memoryBytes != 0 {
				r.t.Fatalf("%d bytes are still held after %v", r.memoryBytes, rows)
			}
		})
	}
}

func TestChangesAreLoggedAtCommit(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		deletion := erase(prewrite("d", "", 103))
		r.send(left, prewrite("b", "long", 101), prewrite("c", "1", 102), deletion, prewrite("e", "no", 104))
		r.wantLogged()
		// TiKV leaves an empty row where a lock-only record was committed.
		r.send(left, erase(commit("d", 103, 112)), tikv.Row{}, commit("c", 102, 111), rollback("e", 104), rollback("f", 105))
		r.wantLogged("PUT c=1@111", "DELETE d=@112")
	})
}

func TestReregistrationIsStrippedOfWhatIsLogged(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.resolve(110, left)
		r.send(left, committed("b", "1", 120), committed("c", "1", 140), prewrite("d", "no", 125))
		r.wantLogged("PUT b=1@120", "PUT c=1@140")

		r.reject(left, tikv.ShardError{Reason: tikv.ShardNotFound})
		r.reroute()
		r.wantRegistrations(1, "1 from 110")
		r.send(left, committed("b", "2", 130), committed("b", "1", 120), committed("c", "1", 140), initialized)
		r.wantLogged("PUT b=2@130")
		if r.nodes[1].locks.Len() != 0 {
			r.t.Fatal("a prewrite outlived its registration")
		}
	})
}

func TestGapCountsForItsOwnShardOnly(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		r.send(left, commit("b", 120, 130))
		both := keys.NewSet(left.Range, right.Range)
		for _, c := range []struct {
			set      keys.Set
			progress keys.Progress
			want     keys.Set
		}{
			{both, keys.Progress{TS: 130}, nil},
			{both, keys.Progress{TS: 110}, keys.Set{left.Range}},
			{both, keys.Progress{TS: 110, Ahead: keys.Timeline{{Range: left.Range, TS: 130}}}, nil},
			{keys.Set{right.Range}, keys.Progress{TS: 110}, nil},
			{both, keys.Progress{TS: 90}, both},
			{keys.Set{keys.Everything}, keys.Progress{TS: 130}, keys.Set{keys.Everything}.Subtract(both)},
		} {
			if got, _ := r.Missing(c.set, change.NoPrevious, c.progress); !slices.Equal(got, c.want) {
				t.Errorf("of %v above %v it lacks %v, not %v", c.set, c.progress, got, c.want)
			}
		}
	})
}

func TestOnlyALiveRegistrationIsResolved(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.start(left)
		r.requests(1)
		r.resolve(110, left)
		r.send(left, initialized)
		r.readSafepoint(0)
		r.receive(1, tikv.Batch{Resolved: tikv.Resolved{Group: r.groups[left.Shard] + 1, TS: 120, Shards: []uint64{left.Shard}}})
		r.wantCoverage(left.Range, 100, 0)

		r.resolve(130, left)
		r.resolve(125, left) // a group's minimum can fall
		r.reject(left, tikv.ShardError{Reason: tikv.NotLeader})
		r.resolve(140, left)
		r.wantCoverage(left.Range, 100, 130)
	})
}

func TestMarkFollowsItsChanges(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		watch := r.Watch(set("b", "c"), 100, change.NoPrevious)
		event := tikv.Event{Group: r.groups[left.Shard], Shard: left.Shard, Rows: []tikv.Row{committed("b", "1", 110)}}
		r.receive(1, tikv.Batch{Events: []tikv.Event{event}, Resolved: tikv.Resolved{Group: event.Group, TS: 120, Shards: []uint64{left.Shard}}})
		if mark := watch.Mark(); mark.Blocks != 1 || mark.TS != 120 {
			r.t.Fatalf("the mark is %+v, want 120 after the first block", mark)
		}
	})
}

func TestRepeatedCommitIsDropped(t *testing.T) {
	for _, resolved := range []uint64{105, 150} {
		t.Run(fmt.Sprint("resolved to ", resolved), func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.startLive(left)
				first := []tikv.Row{prewrite("b", "1", 106), commit("b", 106, 110)}
				r.send(left, append(first, committed("b", "2", 120))...)
				r.resolve(resolved, left)
				r.send(left, first...)
				r.wantLogged("PUT b=1@110", "PUT b=2@120")
				r.wantCoverage(left.Range, 100, resolved)
			})
		})
	}
}

func TestCommitThatCannotBeLoggedLeavesAGap(t *testing.T) {
	for reason, test := range map[string]struct {
		row   tikv.Row
		gapTS uint64
	}{
		"inverted_commits":        {committed("b", "earlier", 110), 120},
		"commit_without_prewrite": {commit("c", 125, 130), 130},
	} {
		t.Run(reason, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.startLive(left, right)
				affected, other := r.Watch(set("b", "n"), 100, change.NoPrevious), r.Watch(set("m", "q"), 100, change.NoPrevious)
				r.send(left, committed("b", "later", 120), test.row, committed("b", "next", 140))
				r.wantLogged("PUT b=later@120", "PUT b=next@140")
				if affected.gapTS.Load() != test.gapTS || other.gapTS.Load() != 0 || r.gaps(reason) != 1 {
					r.t.Fatalf("the watches have gaps at %d and %d, want %d and none", affected.gapTS.Load(), other.gapTS.Load(), test.gapTS)
				}
				if missing, upTo := r.Missing(affected.ranges, change.NoPrevious, keys.Progress{TS: 100}); !slices.Equal(missing, set("b", "m")) || upTo != test.gapTS {
					r.t.Fatalf("%v is missing up to %d", missing, upTo)
				}
			})
		})
	}
}

func TestHistoryCollectedUnderACatchUp(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		watch := r.Watch(set("a", "m"), 100, change.NoPrevious)
		r.start(left)
		r.readSafepoint(90)
		r.send(left, committed("b", "survivor", 120), initialized)
		r.resolve(200, left)
		r.wantCoverage(left.Range, 100, 0) // the safepoint was read too early to prove anything

		r.readSafepoint(150)
		r.resolve(210, left)
		r.wantCoverage(left.Range, 150, 210)
		if watch.gapTS.Load() != 150 {
			r.t.Fatalf("the watch has a gap at %d, want 150", watch.gapTS.Load())
		}
	})
}

// The store keeps a key's last version below the safepoint, but not the one that it replaced.
func TestCollectedPreviousValueIsNotLoggedAsNone(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		watch := r.Watch(set("a", "m"), 100, change.AllPrevious)
		r.start(left)
		r.send(left, committed("b", "survivor", 120), committed("c", "insert", 160), initialized, committed("d", "live", 170))
		r.resolve(200, left)
		if logged := r.published(); len(logged) > 0 {
			r.t.Fatalf("logged %+v before the safepoint was read", logged)
		}

		r.readSafepoint(150)
		r.resolve(210, left)
		if logged := r.published(); len(logged) != 2 || logged[0].CommitTS != 160 || logged[1].CommitTS != 170 {
			r.t.Fatalf("logged %+v, want the two changes above the safepoint", logged)
		}
		r.wantCoverage(left.Range, 150, 210)
		if watch.gapTS.Load() != 150 {
			r.t.Fatalf("the watch has a gap at %d, want 150", watch.gapTS.Load())
		}
	})
}

func TestPreviousValuesAreCoveredOnlyOnceWanted(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		update := prewrite("b", "new", 115)
		update.OldValue = []byte("old")
		r.send(left, update, committed("c", "1", 110))
		watch := r.Watch(set("a", "m"), 100, change.AllPrevious)
		r.send(left, commit("b", 115, 120))
		if logged := r.published(); string(logged[1].PreviousValue) != "old" {
			r.t.Fatalf("logged %+v", logged[1])
		}
		if missing, upTo := r.Missing(watch.ranges, change.AllPrevious, keys.Progress{TS: 100}); len(missing) == 0 || upTo != 110 {
			r.t.Fatalf("%v is missing up to %d, want everything up to 110", missing, upTo)
		}
	})
}

func TestReplacedRowsAreLoggedOnlyOnceWanted(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		write := func(key string, commitTS uint64, deletes bool) {
			lock, end := prewrite(key, "new", commitTS-1), commit(key, commitTS-1, commitTS)
			lock.OldValue, lock.Delete, end.Delete = []byte("old"), deletes, deletes
			r.send(left, lock, end)
		}
		watch := r.Watch(set("a", "m"), 100, change.DeletedRows)
		write("b", 110, true)
		write("c", 120, false)
		r.Watch(set("a", "m"), 100, change.AllPrevious)
		write("d", 130, false)
		logged := r.published()
		if string(logged[0].PreviousValue) != "old" || !logged[1].PreviousEmpty || string(logged[2].PreviousValue) != "old" {
			r.t.Fatalf("logged %+v", logged)
		}
		for previous, want := range map[change.Previous]uint64{change.DeletedRows: 0, change.AllPrevious: 120} {
			if _, upTo := r.Missing(watch.ranges, previous, keys.Progress{TS: 100}); upTo != want {
				r.t.Errorf("for a reader of kind %d, the log lacks changes up to %d, want %d", previous, upTo, want)
			}
		}
	})
}

// Transactions overlap all the time in a busy shard, so one gap must not cast doubt on the next commit.
func TestAStalePreviousValueLeavesOneGap(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		watch := r.Watch(set("a", "m"), 100, change.AllPrevious)
		stale, right := prewrite("b", "2", 105), prewrite("b", "3", 106)
		right.OldValue = []byte("2")
		r.send(left, committed("b", "1", 110), stale, commit("b", 105, 120), right, commit("b", 106, 130))
		if logged := r.published(); len(logged) != 2 || logged[1].CommitTS != 130 || watch.gapTS.Load() != 120 {
			r.t.Fatalf("logged %+v, with a gap at %d", logged, watch.gapTS.Load())
		}
	})
}

// A reader that is not reading looks at its gap late, when the log's floor has passed it and other gaps have come.
func TestAGapOutlastsTheLogsFloor(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.log = changelog.New(changelog.Config{MemoryBytes: plentyOfMemory, Disk: scratch.Open(r.t.TempDir(), 1<<20)})
		go r.log.Run(r.t.Context())
		r.startLive(left, right)
		watch := r.Watch(set("a", "m"), 100, change.AllPrevious)
		r.send(left, committed("b", "1", 110), prewrite("b", "2", 105), commit("b", 105, 120), committed("c", "later", 150))
		r.publishOnce()
		r.log.Keep(150)
		r.pass(time.Second)
		r.send(right, commit("n", 155, 160))
		if missing, upTo := r.Missing(watch.ranges, change.AllPrevious, keys.Progress{TS: 100}); !missing.Contains("b") || upTo != 120 || r.log.Floor() < 120 {
			r.t.Fatalf("with the floor at %d, %v is missing up to %d", r.log.Floor(), missing, upTo)
		}
	})
}
