# Editing one table's columns in a file admitted another

**Found by** an independent model-run test of `apply`.

**How it showed.** A withheld table had been renamed to a name that has a rule for columns. An edit of another table's rule sent it.

**Cause.** `apply` sends every rule of a kind, and each counted as naming its table.

**Fix.** A request that replaces all rules names only the tables of the new ones.

**Test.** `command.TestReplacingAllRulesNamesOnlyTheNewOnes`.
