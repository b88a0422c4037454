# A long `--where` over many tables filled the memory

**Found by** an independent model-run test of sizes and limits.

**How it showed.** A list of 15,000 numbers passed 2,304 MiB at 3,900 tables.

**Cause.** Each table bound its own copy of the condition.

**Fix.** Tables whose tested columns compare alike share one. The same case took 338 MiB at 8,000 tables, in one run.

**Cost.** A row's tested values are copied once more, which was not measured.

**Test.** `view.TestTablesShareALongCondition`.
