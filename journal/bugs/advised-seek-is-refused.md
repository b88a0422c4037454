# A narrowed subscription could not seek past more DDLs than fit in memory

**Found by** an independent model-run test of [the budget for definitions](definitions-have-no-budget.md).

**How it showed.** At a puller of 128 MiB, a wide table was created and dropped 160 times while the consumers were away. The status advised a seek to now with a snapshot. With `--columns` or an exclusion by name, that seek was refused in the same words.

**Cause.** `retrace` follows the renames that a seek skips, and asked for all of them at once.

**Fix.** Its trail is [read in steps and compressed](changed-rules-never-catch-up.md), and each step is unpacked only while it is traced. Past 200 such definitions the seek took 5 s.
Treating that history as gone would have taken one line, but a rename that goes untraced can let a withheld table out.

**Test.** `test.TestChangesAndSeeksPassMoreDDLsThanFit`, in which a withheld table is renamed among those DDLs.
