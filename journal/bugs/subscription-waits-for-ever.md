# A puller keeps a subscription waiting without end

**Found by** [the model of two clusters](../ownership-model.md), in 2 of 1,000 seeds on `07dec1fe`. An earlier build had passed all of them once.

**How it shows.** In seed 463 one puller answers "waiting for a new epoch" for 20 minutes of the store's time, though its peer has served that subscription. That shows in about three runs of four.
In seed 875, seen once, it waits as long for a puller of the former owner. Neither reported a wrong copy.

**Cause.** Not traced. It may be the catalog's or the model's, and the two seeds may differ.

**Open.** `go test -v ./test/editions -cluster-seeds 1000 -reduce -run 'TwoClustersLeave/seed_463$'` plays it. Take the seed out of `endlessWaits` to see its log.

**Test.** Those two seeds of `editions.TestTwoClustersLeaveNoWrongCopy` are expected to fail in those ways. Any other seed or failure counts.
