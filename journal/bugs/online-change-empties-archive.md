# An online schema change emptied an archive

**Found by** an independent model-run test of the replicas.

**How it showed.** With `--skip delete` and `shop.*`, the kept rows followed the table to `_orders_del`, and were dropped with it.

**Cause.** The drop that ends a swap counted like any other.

**Fix.** That drop is no removal. See [the rule](../archives-keep-everything.md).

**Cost.** The old table stays until the operator drops it.

**Test.** `test/replicas.TestRules`, "dropping the table that a swap has replaced ends the swap". `TestOnlyATruncateOrADropIsARemoval`.
