# A leg's resolved timestamp could go back

**Found by** one failure of `leg.TestRollingRowsNeverFollowANewerChange` on a busy machine. 373 more runs did not repeat it, so the cause is from reading.

**Cause.** A tail and its repair each work out the leg's resolved timestamp, and then wait to send. The lower could go second. Merges keep the highest, so no consumer saw it.

**Fix.** The one place that sends raises it to what the leg has already said.

**Test.** `leg.TestAWatermarkThatWasOvertakenDoesNotGoBack`.
