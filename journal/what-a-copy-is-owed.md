# What a copy is owed

## The problem

A generation held all that a consumer was still to get, and a seek began a new one. So a seek, and a move of a sink, dropped unfinished scans, rescans and the fact that there had been a snapshot.
A create after a delete, an import and a part that came back each assumed something of the copy that nobody had checked. The next watermark called the copy whole. Sixteen reproductions showed it, most with no fault.

## The rule

What is owed belongs to the copy, and only an acknowledgement pays it off. A change in place already had a form for it: positions that owe rows, and edits that they have yet to hear of.
Every operation now writes that form, so `Resume` has no new case but one, the first snapshot of a used copy. `catalog/owed.go` lists it.

| Choice | Rejected | Why |
|---|---|---|
| A seek carries the scan on | Refusing it while rows are owed | The manual prescribes such a seek for a webhook's new address, just when it is behind |
| Forward seeks carry too | Only replays | "10 s ago" is forward for a consumer that is stalled. The price: a seek no longer gives up a snapshot |
| A snapshot from before a rescan rolls | Keeping it exact | Rows as of then lack the bulk import. A position cannot owe a key twice, once now and once at the rescan, so the stream replays first and scans afterwards |
| A first snapshot clears if its name or place was left | Clearing at every first snapshot | That alone would cover a lost etcd. But a Kafka sink would read its whole topic at each restart in mid-scan, and delete the keys of a topic taken over from another system |
| Marks by a 16-bit hash, for good | Only the tombstone | It lasts a day, and a copy longer. Lasting tombstones would grow without bound |
| The catalog stays at format 2 | Format 3 | Every earlier puller would exit when the first new one started. The new fields only add, and an earlier puller reads a seek's positions as it does a change's |

## What it costs

- A seek writes a position for each part, and is repeated if an acknowledgement comes in between.
- Keys that are carried over are cleared before they are scanned, as are keys that are followed for a second time. A Kafka sink reads its topic for that.
- A replay to before a rescan or a refill scans those keys again, with no watermark meanwhile.
- After etcd is lost or restored, consumers get a snapshot as sinks do. After a loss, `import --current` spares them.

## Why the model missed it

[The model](editions-model.md) had every one of these operations. It passed because its promises had been written from the code and the manual's caveats, and so gave way wherever the code did:

| The model | So it could not see |
|---|---|
| After a seek with no snapshot, promised only the later changes | Anything that a seek dropped |
| Gave up a bulk import that a snapshot might precede | A rescan that was undone |
| Emptied the copies at a delete, and after an outdated import | A missing `clear` |
| Skipped the restore of a backup whose position was refused | The refusal after 100 changes, and a remedy that did not work |
| Moved sinks only with a snapshot, which it chose itself, and created them only with one | `--changes-only`, and the forgotten snapshot |
| Never added keys and parts in one change, made 100 changes, or restored etcd | The rest |

A promise is now weakened only by what the operator asked to skip: a seek gives up a key only if it passes over a change of that key.
On `9d9df55` the extended model fails 165 of its 192 seeds, each at its first fault. It passes 800 now. Each rule was then switched off by itself, for 192 seeds:

| Without | Seeds that fail |
|---|---|
| Carrying owed rows over a seek | 98 |
| Keeping rescans over a seek | 25 |
| Remembering that there was a snapshot | 6 |
| Clearing keys that come back | 9 |
| `Reassigned` at a seek with a snapshot | 33 |
| Inheriting from a deleted subscription | 53 |
| Taking positions from within a merged edit | 6 |
| Refilling a consumer's copy at an import | 15 |
| Replacing a restored state at an import | 36 |
| Repeating pending clears at a change of parts | 1 |

It also found three faults that nobody had reported: [two in a change of parts](bugs/division-repeats-a-clear.md), and [a position that outlived its division](bugs/position-of-undone-division.md).
Its sinks have no destinations that can be told apart, so a create under another name has only a unit test.

The history check took any snapshot row after a seek with no snapshot for a fault. It now requires the rows that the last generation had yet to deliver, and forbids any once the snapshot's end was acknowledged.
It requires every row after an outdated import. It still seeks and moves its sinks only with a snapshot.

## What is left

- A copy that several parts share keeps keys that are not followed, if it was restored from before their removal, or etcd was lost after they were added. Only its owner can tell them from another subscription's.
- If etcd is lost with all its [witnesses](witnesses.md), a subscription that is created afresh does not know that its copy was used.
