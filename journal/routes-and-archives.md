# Routes and archives

## The problem

Two of five typical TiCDC changefeeds rename tables on the way, or ignore deletes. Every sink needed both, and a process of the last release must never run such a sink without its rules.

## What was built

| Choice | Alternatives, and why not |
|---|---|
| **The rules are parameters of the sink's URI** | Fields of the spec would need a format guard, exports, `update`, and a rule for their order with a restore. The URI has all four, and the last release refuses an unknown parameter, in its check and when it runs a part. The command line folds the flags in, and shows them apart |
| **The driver rewrites the definitions** | Each sink renaming for itself. This way a new route is a rename at the source, which every sink already follows |
| **Each writer spares the rows itself** | The plan was to filter clears and `emptied` in the driver. But a replica compares ids and ignores the flags, and a clear also tells three sinks that their rows are coming, which ends their lacks. So `Traits.Archives` is an opt-in, and a sink without it refuses `skip` |
| **Any skip stops every sweep** | With `skip=truncate` alone, a rescan cannot tell a kept row from one that a gap has deleted |
| **One set of skips for the sink** | TiCDC has them by table. A list cannot say which table a vanished id was, and a second subscription does the same |
| **An archive has no unique index but its key** | A kept row would block, or be evicted by, a later one with its values |
| **A replica sets rows aside** that no longer fit | Converting them in place can fail or round. A table with no key reuses its row ids after a truncation |
| **No audit and no `verify`** | They sum digests by bucket, so extra rows make every bucket differ |
| **It can never skip less** | The copy would then pass for a mirror |

With a process of `ef3b092d` among the runners, a create was refused. When such a process took an existing sink over, the sink stopped and wrote nothing.

## What others found

- A deleted key that came again stopped a replica whose primary key is not clustered.
- A route could point at the sink's own database.
- A Kafka archive panicked when it restarted after a drop.
- A replica's remedies named the routed table, which no command picks.

All are mended. A route that matches no table is still taken in silence, since it may be for tables to come.
