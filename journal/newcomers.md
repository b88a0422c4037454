# Letting a small scan through

The first rule gave each free slot to the longest overdue task, and went by turns only when nothing was due.
Its simulation passed, but it offers no more work than can be served in time, and it checks only the ten minutes.
Two scenarios on real processes showed what that left out. Each figure is one run on a busy 32-core machine.

| Scenario | What shut the newcomer out | Time to go live before | After |
|---|---|---|---|
| `over-capacity.yaml`, 2 shards at 2 s each | A paced scan, which is overdue for as long as it lasts | 22 s, and only once the paced scan was deleted | 6.3 s |
| `newcomers.yaml`, 10 shards | Standby registrations, then the large scan that they had made overdue | 3.1 s | 0.8 to 1.3 s |

The first "after" includes another change: a scan's first pages are no longer read three times before they fit.

## Options

| Option | Verdict |
|---|---|
| Pages always go by turns | Not built. A scan that is on time would miss its ten minutes whenever a few large ones came later |
| Push a paced scan's due times back | Not built. A leg knows neither its rivals nor the other legs' progress |
| After two slots out of turn, one by turns | Chosen. An overdue scan keeps three slots in four against one rival |
| The same share for pages among registrations | Not built. A page holds its slot 40 times as long, so it would take nearly all the time |
| One slot on demand for pages, unless a recovery waits | Chosen. It costs first registrations one slot in the cap |

History reads had the same fault, being the last class. In `out-of-order.yaml` a standing subscription that had to replay
a range waited for another's whole scan: lag p99 14.6 s. With one slot on demand for history too,
and a healthy stream's reads due at once, it was 1.6 s.

## Still open

A small subscription on keys that nobody follows yet registers them in the same queue as a large one created just before it.
