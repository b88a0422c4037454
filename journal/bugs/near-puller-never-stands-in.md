# With zones, the one puller that a stream could reach never stood in

**Found by** an independent model-run test of zones and cuts.

**How it showed.** Three pullers in three zones lost each other. Their consumers had no watermark for as long as the cut lasted. With no zones they were fresh after 11 s.

**Cause.** Every leg at the zone's puller was marked as near, and a near leg whose owner is gone is refused by all but the heir. Substitutes were also drawn only from the owners of slices, one more every 3 s.

**Fix.** Once nobody has answered for 3 s, a piece ignores zones until it is back at the owner. The zone's puller is then the first substitute, heirs follow the owners, and the list grows with the square of the time.

**Tests.** `merge.TestTheNearPullerStandsInOnceNoOtherAnswers` and `TestAPullerThatOwnsNothingStandsIn`.
