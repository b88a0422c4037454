# A sink's own rescan made a seek or a change fail

**Found by** a model's review of the reproductions. One had passed only because its seek was refused.

**How it showed.** `update` to `readers=copies`, and then a seek, sometimes gave "was changed during the seek; try again", though nobody else was at work.

**Cause.** After that `update` the sink asks for a rescan, which is a change in place. A seek or a change that it overtook was aborted as for any other change, and before its `if_epoch` was compared, so the client did not try again.

**Fix.** A request is aborted only if the keys, rules, parts or positions have been set anew since it was checked. After a rescan it goes on from the new state.

**Test.** `catalog.TestNoRequestFailsForASinksOwnRescan`.
