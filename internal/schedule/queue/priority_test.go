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
