# Rows that went ahead of a rename stayed under the former name

**Found by** an independent model-run test of the known bugs.

**How it showed.** A flashback undid a `RENAME` in a commit with no diff, and a row followed at once. Redis then had it under both names.

**Cause.** The stream reads ahead of the definitions, and takes rows back if it was wrong. A keyed sink had written them, and its sweep spared all above the DDL.

**Fix.** The sink knows the latest row of each place. If a DDL moves rows that are above it, the place is stored as spoiled, and is filled again and swept in a new epoch.
An owner that [dies between such a row and its DDL](dead-owners-rows-ahead-of-a-rename.md) took another fix.

**Test.** `tables.TestRedis/ahead`.
