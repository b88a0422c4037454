package queue_test

import (
	"maps"
	"testing"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

func TestEachPriorityLeavesTheLowerOnesOneTurnOfARound(t *testing.T) {
	const round = queue.TurnsInARow + 1
	for name, want := range map[string]map[queue.Priority]int{
		"high and low": {queue.High: round * queue.TurnsInARow, queue.Low: round},
		"all three":    {queue.High: round * queue.TurnsInARow, queue.Normal: queue.TurnsInARow, queue.Low: 1},
	} {
		t.Run(name, func(t *testing.T) {
			// Each priority waits at another puller, and the lower it is, the older.
			node, gate := newCluster[int](), new(queue.Backlog[int])
			for priority := range want {
				order := queue.Order{Lane: queue.Lane{Class: queue.Page, Priority: priority}, Rank: uint64(queue.Priorities - priority.Index())}
				for range round * round {
					node.add(int(priority-queue.High), &queue.Task[int]{Order: order})
					gate.Add(&queue.Task[int]{Order: order})
				}
			}
			node.SetCap(round * round)
			atNode, atGate := map[queue.Priority]int{}, map[queue.Priority]int{}
			for range round * round {
				atNode[node.next(0).Priority]++
				task := gate.InTurn()
				gate.Take(task)
				atGate[task.Priority]++
			}
			if !maps.Equal(atNode, want) || !maps.Equal(atGate, want) {
				t.Errorf("the turns are %v at a node and %v at a gate, want %v", atNode, atGate, want)
			}
		})
	}
}

func TestPullersGetSlotsByTheWorkThatTheyHaveLeftButEachGetsOne(t *testing.T) {
	node := queue.NewNode[int](9)
	var holders [3]queue.Holder
	for i, left := range []uint32{3000, 1000, 1} {
		node.Add(&queue.Claim[int]{Order: queue.Order{Lane: queue.Lane{Class: queue.Page}}, Left: left, Holder: &holders[i]})
	}
	for claim := node.Next(0); claim != nil; claim = node.Next(0) {
		node.Add(claim)
	}
	if got := [3]int{holders[0].Held(), holders[1].Held(), holders[2].Held()}; got != [3]int{6, 2, 1} {
		t.Errorf("they hold %v slots", got)
	}
}
