# Checking every row without listing them

## The problem

Larkspur delivers 2.2 million rows a second to 30 subscriptions, and then a snapshot of about 34 million rows to one more.
The checker must see all of them inside the timed run, because lag is measured at the watermark that it has processed.
If it falls behind, the figures are its own and not the product's.

Whether a row is true is easy, since the store computes any key's history in constant time.
The hard promise is completeness: at each watermark, every change up to it has come.

## Options

Only the last was built. The sizes of the others are arithmetic, not measurements.

| Option | Why not, or why |
|---|---|
| Record the streams and check them afterwards | 170 s of deliveries are 370 million rows, about 65 GB with their values |
| List the expected changes by time, and tick them off at each watermark | A second copy of the store's generator, and 400,000 entries a second kept for as long as the slowest consumer has no watermark, which is the whole scan |
| Compare a count or a hash at each watermark | Needs the same list, and cannot name the key |
| **Keep the number of the last change for each key** | Four bytes for each pair of subscription and key, about 1 GB at Larkspur, whatever the rate |

The ledger never asks what is missing at a watermark. It waits for one of three things, and one must happen:
the missing change comes late, a later change to its key comes, or the run ends and a sweep compares every key with the last watermark.
The verdict is the same as a check at each watermark would give, but it comes later.

A skipped change is no fault until a watermark covers it, because after an inversion the product may still rewind.

## Cost

`go test ./lab/check ./lab/consumer -run '^$' -bench .` on a 32-core AMD EPYC virtual machine that other work kept at a load of 25 to 100.
The ranges are over those runs, so the low ends say more about the machine than the code.

| Step | Cost |
|---|---|
| Verify a row, on any core | 340 to 380 ns |
| Enter it in the ledger, on one core | 75 to 105 ns, mostly a cache miss |
| Sweep a key | 120 ns |
| One subscription, `-cpu 1` | 1.4 to 2.9 million rows/s |
| One subscription, `-cpu 4` | 2.0 to 4.7 million rows/s |
| One subscription, `-cpu 8` | 3.3 to 3.5 million rows/s |

One core is too little for a replay, so a batch is verified on a goroutine of its own whenever another is already waiting.
A quiet stream starts none.

## Details that cost something

- **Taking rows back.** A new stream must send again what came after the last checkpoint. Resetting every key would cost a sweep, seconds for a large
  subscription, just when a failover is being timed. So the ledger keeps an undo list of the changes above the checkpoint, 16 bytes each.
- **Client keys.** Their truth is not computable, and an unanswered commit is settled only later. Their events go to a diary that is replayed through the same ledger at the end.

## What went wrong

- The first benchmark said 1,000 ns to verify a row. Its rows lay scattered in memory in key order and were read in time order. A real stream's lie side by side.
- Samples count only background rows, so a snapshot with client keys never looked finished, and `admission` projected a wait that did not exist. A watermark now settles it.
- To tell a puller from a consumer, the proxy read `/proc/net/tcp` for each connection. That took 44 ms, and 22% of the runner's CPU in a campaign. It now asks the kernel for the one socket.
- A second `up` on the same ports did not fail at once. Its nodes joined the first one's placement process, and stalled that demo for 7 s. Ports are now tried before anything starts.
- A campaign seed was meant to be nearly free, and took about two cores, much of it in waking threads. Twenty at once, on a machine that was already busy, lost no row,
  but 16 were not fresh in time. The scenario went from 1,500 to 600 changes a second and from two cores a puller to one, with the same faults and bounds.
