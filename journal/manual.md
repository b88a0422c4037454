# The manual's order and words

A trial as a new user found the manual honest but long. It met raw keys first, weighted rare cases like the main path, and had one recipe that followed a table. New features then took it from 33,510 words to 39,400, by `cat docs/*.md | wc -w`. It now has about 31,400, apart from `performance.md`.

| Question | Chosen | Instead of |
|---|---|---|
| What do the recipes run on? | The SQL front, so that they write with SQL and check exact lines. They need MySQL 8.4 | The demo's own tables. Those need nothing more, but nobody can write to them, so a recipe could not show a change arriving |
| Where do rare cases go? | Reference pages for a replica's tables, Kafka's records and the metrics. Some on raw keys in PostgreSQL and Kafka are in the internals | The page of each sink, where `latin1` had more room than what drops a table |
| Which words? | TiKV, PD and Region in the manual and the help. `concepts.md` maps them to the statuses' | Renaming "shard" in about 140 messages too. The API and the metrics keep that word, so users would still meet both |

Walking through it on a fresh clone found what the tests had not:

- The quick start's `fairfeed-lab up` had no `--sink-dir`, so later pages' file sinks were refused. The tests set that variable themselves. It now uses `make demo`.
- `change --remove-table` asked whether consumers should "clear some of their keys", although a replica drops the table. If the same change sent something new, the question did not mention the removal at all.
