# Frames, and one turn for a large message

## The problem

A large message needed two budgets in turn, one to be made and one to be sent. Five patches had grown around them: overdrafts for ordinary messages, a half for slow readers, probation, a half that varied, and announcements between pullers.
Each had a threshold, and [readers just beside one](bugs/slow-links-starve-others.md) still starved a healthy consumer.

## The design

- A leg packs each message straight into frames of at most 32 KiB. The first gives the size of the whole, so a gateway claims memory before it joins them, and flow control keeps the rest at the puller. No other code sees half a message.
- A stalled leg can therefore be ended alone. It keeps one frame, and its connection's other legs go on.
- One claim covers a message from its first copy until it is written out.
- One number describes a call: how long its turns have lately taken. That sets its place in line, how much of the reserve it must leave free, and how long it may stall.

## What it gives

One puller of 256 MiB, on four cores with its store and consumers. Late consumers read over throttled connections. A healthy one gets two rows of 600 KB a second, for 20 s. One run each:

| Late consumers | Healthy one's worst lag, before | After | The late ones' MB/s, before | After |
|---|---|---|---|---|
| 12 plain, rows of 5 MB, 2 MB/s each | 15.3 s | 0.19 s | 5.1 | 6.2 |
| The same at 12 MB/s | 3.8 s, with 6 rows still to come | 0.11 s | 79 | **47** |
| 80 plain, rows of 400 KB, 200 KB/s | 15.2 s, with 27 still to come | 1.0 s | 13.6 | **10.6** |
| 12 in Go, rows of 5 MB, 2 MB/s | 0.17 s, and 5 connections closed | 0.13 s, and none | 7.4 | 10.6 |
| 12 plain at a gateway of 256 MiB, 2 MB/s | 2.1 s, and 8 closed | 0.13 s, and none | 6.1 | 7.5 |
| 30 there, at 12 MB/s | 0.54 s, and 5 closed | 0.15 s, and none | 75 | **37** |

The first and fourth rows were measured with a line in order of asking. The peak was 159 to 190 MiB, and 175 to 202 before.
Late consumers can get less than they did, since a third of the room is kept from them and the legs' room lies idle.

Frames cost no CPU that we could measure. For a snapshot of 7.7 GB, in alternating runs, the puller took 17.3, 16.0 and 12.6 s before, and 16.6, 12.6 and 14.7 s after.

## Options that lost

| Option | Why |
|---|---|
| A line in order of asking, with the reserve | Built first. A quick reader whose row did not fit the reserve waited behind every slow one: 3.8 s in the third row above |
| A line in order of recent use, which decays | Not built. A slow reader that has waited long has used nothing, and goes before the quick one |
| One room for all calls | Not built. Two pullers' legs can fill their rooms while each waits for the other to join its frames |
| A blocked leg keeps an offset within its row, and reads it again | Not built. The log, refills and pages would each need that, and a row on disk is checked as a whole. Plain consumers get whole rows, so their rules would all stay. A leg that is ended loses only its half row |
| Frames that each are a message | Not built. A page's progress and a turn at the gate would go with every 32 KiB |
| Stalled messages go to disk | Not built. A full or slow disk would still need all of the above |

We had expected frames to remove half of `front/memory`. They removed a seventh, since the public API keeps whole rows and gRPC cannot drop one stream's queue.
