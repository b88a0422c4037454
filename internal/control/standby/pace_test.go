package standby

import (
	"testing"
	"time"
)

func TestRegistrationsLeaveRoomWhateverTheyCost(t *testing.T) {
	const cores = 4
	for _, live := range []float64{0.5, 2.4, 3.6} {
		for _, cost := range []time.Duration{registrationCost / 2, registrationCost, 2 * registrationCost} {
			k, r, used := Keeper{Cores: cores}, Reading{Cores: live}, live
			for range 10 * time.Second / Tick {
				used = live + float64(k.Registrations(r))*cost.Seconds()/Tick.Seconds()
				r.Cores += (min(used, cores) - r.Cores) * Tick.Seconds()
			}
			if share := (used - live) / (cores - live); share < 0.3 || share > 0.7 {
				t.Errorf("beside %v cores of live work, registrations of %v take %.2f of the rest", live, cost, share)
			}
			if r.Queued = true; k.Registrations(r) != 0 {
				t.Error("they go on while live work queues")
			}
		}
	}
}

// newBusyModel has four cores, of which its first copy takes so many.
func newBusyModel(t *testing.T, firstCopyCores float64) *model {
	m := newModel(t, 1e9)
	m.Cores, m.survey.Own.ChangesPerSecond, m.survey.Load = 4, leastTraffic, new(Load)
	for i := range 10 {
		m.survey.Load.Add(span(i, i+1).Start, Size{sliceShards, leastTraffic / 10})
	}
	m.trouble = func(r *Reading) {
		r.Cores = firstCopyCores * (1 + followShare*m.size.traffic()/m.survey.Own.traffic())
	}
	return m
}

func TestOnlyACopyThatFillsTheProcessorsGivesWayToASnapshot(t *testing.T) {
	scan := func(r *Reading) { r.Cores, r.BulkWaitsForProcessors = 3.95, true } // The rest is enough for 1,660 shards a second.
	whole := newBusyModel(t, 1)
	whole.expectAfter(5*time.Second, 10)
	whole.trouble = scan
	whole.expectAfter(10*time.Minute, 10)

	part := newBusyModel(t, 2.4)
	part.expectAfter(sampledAfter-Tick, 0) // It cannot yet tell which shards are quiet.
	part.expectAfter(time.Minute, 6)
	part.trouble = scan
	part.expectAfter(bulkPatience-Tick, 6)
	for _, held := range []int{4, 2, 0} {
		part.expectAfter(time.Second, held)
	}
	part.expectAfter(10*time.Minute, 0)
}

func TestNoMoreIsTakenUpThanCanBeRegistered(t *testing.T) {
	m := newModel(t, 1e9)
	m.Cores = 0.06
	m.trouble = func(r *Reading) { r.Cores = 0.01 } // The rest registers 1,660 shards a second.
	m.expectAfter(Tick, 2)
	m.expectAfter(time.Second, 4)
	if lacks, _ := m.Lacks(); lacks != "" {
		t.Errorf("it lacks %s", lacks)
	}
	m.expectAfter(3*time.Second, 10)
}
