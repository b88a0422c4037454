# A stopped stream read "running", and its remedy was refused

**Found by** an independent model-run trial as a new user.

**How it showed.** The swap of an online schema change stopped the manual's `fraud`. The status waited for a consumer, and the rule that the error asked for named a table that was gone.

**Cause.** The old table left its rules as it was renamed. Rules were checked only against present tables, and nothing recorded why a stream had ended.

**Fix.** The table keeps its rules, so the stream goes on. Where one must stop, it stores the reason, and the state is `failed`. A change may name whatever its streams have yet to pass.

**Cost.** A write to etcd for each stop.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`online`, `forward`, `unsuited`).
