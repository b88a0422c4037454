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

func TestOnlyACopyThatFillsTheProcessorsGivesWayToASnapshot(t *testing.T) {
	for firstCopyCores, keeps := range map[float64]bool{1: true, 2.4: false} {
		m := newModel(t, 1e9)
		m.Cores = 4
		m.survey.Own.ChangesPerSecond = leastTraffic
		m.survey.Load = new(Load)
		for i := range 10 {
			m.survey.Load.Add(span(i, i+1).Start, Size{sliceShards, leastTraffic / 10})
		}
		m.trouble = func(r *Reading) {
			r.Cores = firstCopyCores * (1 + followShare*m.size.traffic()/m.survey.Own.traffic())
		}
		m.run(time.Minute)
		held := m.size.Shards / sliceShards
		if held == 0 || (held == 10) != keeps {
			t.Fatalf("with %v cores for the first copy it holds %d slices", firstCopyCores, held)
		}
		m.trouble = func(r *Reading) { r.Cores, r.BulkWaitsForProcessors = 3.6, true }
		if m.expectAfter(bulkPatience-Tick, held); !keeps {
			held = 0
		}
		m.expectAfter(Tick, held)
		m.expectAfter(10*time.Minute, held)
	}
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
