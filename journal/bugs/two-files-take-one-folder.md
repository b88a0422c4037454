# Two new subscriptions are both given one folder

**Found by** an independent model-run test of `apply`.

**How it showed.** Two new files had the same file sink. Both were created, and the sink that ran second stopped.

**Cause.** A folder names its owner only once the sink has run. And each file was planned alone, so two that take the same keys at one topic or receiver passed the plan too, and failed in mid-run.

**Fix.** A create or an update refuses a folder to which the catalog binds another subscription. A preview names the destination that it would take, and `apply` refuses two files that collide there.

**Not covered.** Two paths to one folder, as through a link, pass the plan. The second step is then refused. Two creates that race may both succeed, and the second sink then stops as before.

**Test.** `TestAFolderTakesOneSubscriptionBeforeItsSinkHasRun`, and the twins of `tables.TestAPlanIsWhatThenHappens`.
