# `apply` acts on a subscription that has changed since its plan

**Found by** a model's reading of `apply`. Six races had not shown it. A webhook that makes the other change while it is being checked shows it every time.

**How it showed.** Somebody added a prefix between the plan and its step. `apply` said "Applied.", and the subscription was not what the file said. A `--prune` could likewise delete one that had just been created again.

**Cause.** The steps named no state, so the client filled in whichever was the present one.

**Fix.** A subscription's description has its `if_epoch` and `if_revision`. Each step names those that its plan saw, or that the step before it left.

**Cost.** A sink's own rescan between the plan and the step also fails it. Apply again.

**Test.** `TestAStepActsOnlyOnTheStateThatItsPlanSaw`.
