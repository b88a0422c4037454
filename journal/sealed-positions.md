# Sealed positions

Legs read every row, and the puller that merges them leaves some out. So pages, shards and slices [end at keys that the consumer must not see](bugs/position-has-withheld-key.md).

| Option | Outcome |
|---|---|
| Move each bound back to a key that was sent | Not built. Under a strict condition a scan would keep no progress |
| Show whole tables only | Not built. Each reconnection would repeat a table, and `Batches` promises each row once |
| Keep the ranges in etcd, under a number | Not built. Each checkpoint would be a write |
| Seal the whole token, as format 2 | Not built. The Go client, the sinks and `consume` edit tokens. Earlier pullers would refuse it in mid-upgrade, and a lost key would void it |
| One key for the store, in PD's etcd | Not built. It is in no export, so it goes with that etcd |
| **Show whole tables, and seal the exact ranges beside them** | The token stays one of format 1 |

The seal is AES-256-GCM with a random nonce. Its key is stored with the subscription, and travels in exports. Every subscription to tables gets one, since an export may be older than the first condition. One from an earlier release gets it when a stream first needs it.

What shows is a valid *widened* position, as plain consumers already had. So a puller of `f4bab5e9`, or one that has imported an export with no key, resumes from it and only sends the unfinished tables again.
The Go client needs no key: it merges no legs of such a subscription. What it adds to a token stays outside the seal.

## The other bounds

| Where | What holds now |
|---|---|
| A clear, as a stream resumes in mid-table | It leaves that table out. The stream that read its first page had cleared all of it. The ranges that a repair or a change of parts asks for stay |
| A rewind | Whole tables are told at once. The rest is told just before each repeated change, up to that change's key. A wider rewind would void changes that never come again, and opening the stream anew might meet the same rewind for ever |
| The Go client's plan | Whole tables, and no slices |
| Slices | A consumer's token gets them only for a subscription that withholds no rows |
| Parts | None begins inside a table with withheld rows. That goes by hash instead |
| Statuses, and the failure after a lost shard | Whole tables |
| A row that is too large, or that a condition cannot read | The error has no key |

## What still shows

- How many rows and bytes a scan has read, and the length of the sealed ranges.
- The bounds of parts that are older than the condition. Their consumers could read those rows then, and `change --parts` divides them anew.
- The bounds of slices, to a monitor and to any consumer that merges legs.

After a change of parts in mid-table, `Batches` cannot tell which of that table's keys were scanned. So it may repeat that table's changes from the few seconds in which its former part ran on. That was read from the code, and not run.
