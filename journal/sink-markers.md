# Markers

## The problem

A reader of files must see each change once, through any crash. Three things stand in the way: a writer dies between a file and its acknowledgement;
two writers overlap; and changes arrive ahead of the watermark, so those above a position are both written and owed again.

## Who decides what counts

| Option | Why not |
|---|---|
| Names that sort by watermark, and a marker that closes all names before it | A restarted writer repeats rows under new names. Readers must drop them |
| One index that is overwritten | A former owner can overwrite it. `If-Match` would do, but a directory has none |
| The catalog lists the files | Readers would need etcd |
| A numbered chain, each link created only if it is absent, with the position inside | Chosen |

The position and its rows become durable in one step, so the acknowledgement is only a hint for the store's GC. A former owner that wins a link has added a true one,
and its successor starts again from there. A directory uses `link`, and S3 `If-None-Match` on a single PUT. `create` checks that the store honours it.

My first writer resumed by acknowledging the marker's position and subscribing without one. The catalog rounds a position that has over 8 KiB of
unscanned ranges, which would have repeated rows of a large snapshot. It now subscribes with the marker's own.

Markers go in folders of a thousand, so finding the last takes two listings. A file of the latest number would be one read, but a late writer could set it back.

## Changes above the watermark

| Option | Cost |
|---|---|
| Write them, and drop them from the replay | Needs a durable record of each key, or a position for each range |
| Hold them until a checkpoint covers them | Memory, then disk. Chosen, as the client's `Batches` |

Held events are never sorted or rewritten. Each has its lowest and highest timestamp, and a batch reads only those that reach into it. A rewind is a note on each event.
The cost is that an exact snapshot holds all the changes that arrive before its end, which is why sinks roll by default.

## What a marker says during a rolling snapshot

It has no `watermark`, but its `resume_ts` rises, and every change up to there is listed once.

I first handed a snapshot row over with the next checkpoint, guessing that a position covered its page at once. The history check found keys going back in time:
a row as of T came before its key's changes below T. A position counts a page only after passing it, so rows now wait like changes.
It also waits for the changes that replaced some of the page's rows, so a crash in between reads the rest again, at a later timestamp.
Holding a row until its range counts would avoid that, but put it after its key's later changes.
