# Reading the store once for many snapshots

## The problem

Each snapshot read the store for itself. In `teams-backfill.yaml` four teams want one table of 11.5 GB, and a pass takes 44 s. The store sent 44.9 GB, and the last team waited for four passes.

## The options

| Option | Verdict |
|---|---|
| Take waiting reads along at the slot, [as history does](shared-history.md) | Not built. A rider must wait for the same key with its memory in hand. A shard of real size has fifty pages, so one that misses a page never meets the others in that shard again |
| One circular scan for each range, to which readers attach | Not built. Readers that overlap in part, or have other parts, need the scan split and joined as they come and go. It also needs rules for whose priority it has, and for when a slow reader is dropped |
| **Every job reads for itself, and hands each page to all who lack it** | Chosen. Any page serves all who can take it, so the bytes hardly depend on who reads what first. Priority and dropping out need no rule |

History keeps its own way. What a catch-up must read depends on its riders, since it spans all of their debts, so they have to be known before the call. A snapshot's page is the same whoever takes it.
