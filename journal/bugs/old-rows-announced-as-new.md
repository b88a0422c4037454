# Old rows came as new ones to readers who keep no copy

**Found by** a model-run trial as a new user, who moved a changefeed with its own URI and `--start-ts`.

**How it showed.** `ADD COLUMN` with a default, on a table of 100 orders, brought 101 more inserts. canal-json and Debezium have no other word for a row that comes again.

**Cause.** `readers=copies` was the default even with no snapshot. And `readers=events` spared only the scans that the sink itself needs. Those that every copy gets still came: after a conversion, a new partitioning, a rename into the rules, a seek past those, new rules, new parts and an outdated import.

**Fix.** A topic with no snapshot [needs a choice](../only-what-it-wrote.md). Readers of events get none of those scans.

**Tests.** `tables.TestReadersOfEventsGetNoOldRowAsANewOne`, and `TestReadersOfEventsGetAllOfTheSnapshotThatTheyAskedFor` for what must not be spared.
