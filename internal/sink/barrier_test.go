package sink

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Every tenth timestamp is a truncation, and each other one has a row for every part. Parts stall and crash at random.
func TestNoRowIsLostAtASharedTablesTruncation(t *testing.T) {
	const parts, end = 3, 59
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			acked, table := make([]PartStanding, parts), map[[2]uint64]bool{}
			locked := func(do func()) {
				mu.Lock()
				defer mu.Unlock()
				do()
			}
			var running sync.WaitGroup
			for part := range parts {
				running.Go(func() {
					random, reached := rand.New(rand.NewPCG(seed, uint64(part))), uint64(0)
					b := &barrier{ctx: t.Context(), part: part, explain: func(error) {}}
					b.standing = func() (s Standing, _ error) {
						locked(func() { s.Parts = slices.Clone(acked) })
						return s, nil
					}
					b.acknowledge = func() error {
						locked(func() { acked[part].TS = reached })
						return nil
					}
					for reached < end {
						if ts := reached + 1; ts%10 != 0 {
							locked(func() { table[[2]uint64{uint64(part), ts}] = true })
						} else if b.awaitChange(ts) == nil && b.leads() {
							locked(func() { clear(table) })
						}
						if time.Sleep(time.Duration(random.IntN(1 << random.IntN(34)))); random.IntN(8) == 0 {
							locked(func() { reached, b.awaited = acked[part].TS, false })
							continue
						}
						reached++
						_ = b.release(func() error { return nil })
					}
				})
			}
			if running.Wait(); len(table) != parts*9 {
				t.Fatalf("with seed %d, the table ends with %d rows", seed, len(table))
			}
		})
	}
}

func TestAPartStopsWaitingOnceTheOthersAreInALaterEpoch(t *testing.T) {
	b := &barrier{ctx: t.Context(), epoch: 1, acknowledge: func() error { return nil }}
	b.standing = func() (Standing, error) { return Standing{Epoch: 2, Parts: []PartStanding{{TS: 9}, {TS: 5}}}, nil }
	if err := b.awaitChange(10); status.Code(err) != codes.Aborted {
		t.Error(err)
	}
}

func TestAPartBeginsAnEpochOnlyOnceTheLeaderHasItsTables(t *testing.T) {
	leader := []PartStanding{{TS: 50}, {TS: 50, Acknowledged: true}, {TS: 40, Acknowledged: true, Current: true}, {TS: 50, Acknowledged: true, Current: true}}
	b := &barrier{ctx: t.Context(), part: 1, epoch: 2, acknowledge: func() error { return nil }, explain: func(error) {}}
	b.standing = func() (s Standing, _ error) {
		s, leader = Standing{Epoch: 2, Parts: []PartStanding{leader[0], {TS: 50}}}, leader[1:]
		return s, nil
	}
	if err := b.awaitListing(2); err != nil || len(leader) > 0 {
		t.Errorf("it went on with %v before the leader had come to %v", err, leader)
	}
}

func TestAPartBeginsAfreshUnlessItListsTheTablesOfItsEpoch(t *testing.T) {
	// The leader's stream has gone on into epoch 2 from where it was. The other's is still in epoch 1.
	for part, listed := range []uint64{2, 1} {
		b := &barrier{ctx: t.Context(), part: part, parts: 2, epoch: 1, acknowledge: func() error { return nil }}
		b.standing = func() (Standing, error) {
			return Standing{Epoch: 2, Parts: []PartStanding{{TS: 9, Acknowledged: true}, {TS: 5, Acknowledged: true}}}, nil
		}
		if err := b.awaitListing(listed); status.Code(err) != codes.Aborted {
			t.Errorf("part %d: %v", part, err)
		}
	}
}

func TestTheLeaderListsAnEpochsTablesOnlyOnceTheOthersHaveLeftTheLast(t *testing.T) {
	polls := 0
	b := &barrier{ctx: t.Context(), parts: 2, epoch: 2, acknowledge: func() error { return nil }, explain: func(error) {}}
	b.standing = func() (Standing, error) {
		polls++
		return Standing{Epoch: 2, Parts: []PartStanding{{}, {Lingers: polls < 3}}}, nil
	}
	if err := b.awaitListing(2); err != nil || polls != 3 {
		t.Errorf("it went on with %v after %d polls", err, polls)
	}
}

func TestTheLeaderVouchesForNothingUntilTheOthersHavePassedItsSchemaChange(t *testing.T) {
	parts := []PartStanding{{TS: 9}, {TS: 9}}
	newLeader := func() *barrier {
		return &barrier{ctx: t.Context(), parts: 2, acknowledge: func() error { return nil }, standing: func() (Standing, error) { return Standing{Parts: parts}, nil }}
	}
	leader, successor := newLeader(), newLeader()
	if err := leader.awaitChange(10); err != nil {
		t.Fatal(err)
	}
	parts[0].TS = 10
	if err := successor.awaitListing(0); err != nil || leader.followed() || successor.followed() {
		t.Fatalf("a watermark may be sent while part 1 is behind, or the start failed with %v", err)
	}
	if parts[1].TS = 10; !leader.followed() || !successor.followed() {
		t.Error("the watermark is still withheld")
	}
}
