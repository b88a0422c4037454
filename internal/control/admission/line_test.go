package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// The store is one slot, which reads a shard in a second.
func TestAForecastAllowsForWhoGoesFirstAndWhatTheyReadForIt(t *testing.T) {
	census := count(620, 1)
	ticket := func(name string, id uint64, priority queue.Priority, rolling bool, done int) Ticket {
		ticket := Ticket{Name: name, ID: id, Priority: priority, Rolling: rolling, Shards: 620, Left: uint64(620 - done), Nodes: 1}
		if rolling {
			ticket.Owed, ticket.Census = keys.Set{{Start: key(done), End: key(620)}}, &census
		}
		return ticket
	}
	old, young := ticket("old", 1, queue.Normal, false, 0), ticket("young", 5, queue.Normal, false, 0)
	halfRolled, rolling := ticket("half", 2, queue.Normal, true, 310), ticket("rolling", 3, queue.Normal, true, 0)
	urgent := ticket("urgent", 9, queue.High, false, 0)
	for name, test := range map[string]struct {
		own     Ticket
		others  []Ticket
		seconds int
		behind  []string
	}{
		"a high priority passes":               {urgent, []Ticket{old, young}, 620 + 20, nil},
		"and is waited for":                    {young, []Ticket{old, urgent}, 3 * 620, []string{"old", "urgent"}},
		"but not by one that is nearly done":   {ticket("last", 1, queue.Low, false, 618), []Ticket{urgent}, 2 * 32, []string{"urgent"}},
		"exact goes before older rolling":      {young, []Ticket{halfRolled, rolling}, 620, nil},
		"rolling takes the pages of one ahead": {rolling, []Ticket{halfRolled}, 620, []string{"half"}},
		"and counts their common keys once":    {ticket("third", 4, queue.Normal, true, 0), []Ticket{halfRolled, rolling}, 620, []string{"rolling", "half"}},
	} {
		rivals := NewLine(append(test.others, test.own)).Rivals(test.own)
		forecast := Scan{Census: census, Left: float64(test.own.Left), Rivals: rivals, Costs: Costs{1: 1}, Cap: 1}.Forecast()
		if forecast.Left.Round(time.Second) != time.Duration(test.seconds)*time.Second || !slices.Equal(forecast.Behind, test.behind) {
			t.Errorf("%s: %s, behind %v; want %d s, behind %v", name, forecast, forecast.Behind, test.seconds, test.behind)
		}
	}
}

func TestASnapshotThatWouldOnlyJustFitIsPacedOrRefused(t *testing.T) {
	for shards, tight := range map[int]bool{470: false, 590: true} {
		forecast := Scan{Census: count(shards, 1), Left: float64(shards), Costs: Costs{1: 1}, Cap: 1}.Forecast()
		if err := forecast.Admit(StartWithin); forecast.Paced != tight || (err != nil) != tight {
			t.Errorf("%s: paced %t, error %v", forecast, forecast.Paced, err)
		}
	}
}

// A higher priority has an hour of work.
func TestASnapshotPassesHigherPrioritiesOnlyToKeepItsTenMinutes(t *testing.T) {
	for name, test := range map[string]struct {
		spent, own, left int
		aged, paced      bool
	}{
		"it has time":       {spent: 310, own: 100, left: 170},
		"its time is up":    {spent: 390, own: 100, left: 100, aged: true},
		"it is young":       {spent: 10, own: 220, left: 510},
		"it is late anyway": {spent: 390, own: 300, left: 3900, paced: true},
	} {
		f := Scan{
			Census: count(test.own, 1), Left: float64(test.own), Spent: Seconds(float64(test.spent)), Rivals: Rivals{Above: 3600}, Costs: Costs{1: 1}, Cap: 1,
		}.Forecast()
		if int(f.Left.Seconds()) != test.left || f.Aged != test.aged || f.Paced != test.paced {
			t.Errorf("%s: %v left, aged %t, paced %t", name, f.Left, f.Aged, f.Paced)
		}
	}
}
