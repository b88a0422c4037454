// Package slots hands out the storage nodes' scan slots, keeping one cap and one
// order of tasks per node for the whole cluster.
//
// Each node has a home, the first reachable member in rendezvous order, and every
// puller plays two roles:
//
//   - The borrower keeps the puller's own tasks. It tells each node's home what
//     it runs there and, per lane, how many tasks wait and when the first is due.
//     Registrations also start without a slot, as far as the node's queue.Window allows.
//     The home keeps those from crowding long tasks (window.go).
//   - The lender runs a queue.Node over those reports for the nodes homed here,
//     and grants slots on a lease that every message renews.
//
// Both are state machines with no goroutine or clock. The Broker drives them
// and carries their messages: over gRPC between pullers, by a call within one.
//
// A home moves without breaking the cap because a borrower that changes its mind
// stops taking the old home's grants and reports its running tasks to the new one
// in a single step, and a lender grants only once every borrower has named it as
// the node's home. Under a fault it waits only so long, and then lends the share
// of the slots that belongs to the borrowers who have. The rest stays with the
// pullers that are silent but still connected, since they may merely be slow.
// One that knows itself to be slow stands aside: it is no home and has no share, and only borrows.
package slots
