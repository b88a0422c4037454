# Where a shard starts is not how far it is resolved

## The problem

One field meant both "the store said so" and "this feed chose to begin here". A review of the code found two ways to lose a change, and no test failed on either,
nor when `log.Retract` was removed.

- A standby skipped ahead by raising that field. A leg that opened within the next 10 ms read history up to it, past a lock that was still open.
- A merge made the puller follow a neighbour's keys, and the log's stamps, which knew nothing of those, still spoke for them.

## The options

- **Patch both:** the leg ignores a timestamp at or below its gap, and a merge takes the stamps back. Every new reader of the field would have to know.
- **Two fields.** `start` is ours, and only filters rows and begins a catch-up. `resolved` is the store's, is 0 until the store has spoken for all of an entry's keys,
  and is all that marks, stamps and `Coverage` see. A minimum over nothing is 0 too. It costs 16 bytes a shard. Chosen.

## The test

`test/simulation` runs a real feed, log and legs on a fake clock. Of its 60 histories, so many fail with each fault put back:

| Fault | Histories |
|---|---|
| No `log.Retract` | 39 |
| A merge does not take the stamps back | 8 |
| A standby's skip counts as resolved | 20 |
| That skip leaves no gap | 24 |

With none, 1,000 pass.

## What we got wrong

The first version opened readers at random and at every registration, and caught neither bug: its own readers kept every key followed, and off standby.
It now holds a shard back with a lock, merges or moves it, and opens readers only as that registration arrives.
