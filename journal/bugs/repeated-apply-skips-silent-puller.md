# A repeated `apply` succeeded while a puller still sent a withheld column

**Found by** an independent model-run test of `apply`.

**How it showed.** A puller was cut off, and `apply` withheld a column. It failed, and said to repeat it. The repeat said "1 unchanged", and the consumer went on getting the column.

**Cause.** Only a change waits for every puller, and the repeat had none to make.

**Fix.** Every run ends with one listing that waits in the same way, for all the subscriptions that have been changed.

**Cost.** For a minute after a puller dies, `apply` may fail and name it, though the plan has been carried out.

**Test.** `test.TestARepeatedApplyNamesThePullerThatHasYetToFollowIt`.
