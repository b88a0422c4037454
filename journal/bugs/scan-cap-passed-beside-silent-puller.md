# The scan cap can be passed while a puller is frozen or cut off

**Found by** a model's review of the manual's caveats against the promises.

**How it showed.** The others took a silent puller for dead after 10 s at most, and lent its slots again. It did the same with theirs. So while a puller was cut off from its peers alone, a node could see twice the cap.

**Cause.** The cap rests on [the pullers hearing each other](../../docs/internals/scheduler.md#slots-across-pullers). A storage node enforces none. A home divided the slots among the pullers that had a connection to it.

**Partly fixed.** It now divides them among the members that etcd lists. One whose connection broke while it was prompt is taken for dead, since its heirs need the slots, but only for 10 s. By then a dead one's entry has expired.

**Cost.** If a puller dies while etcd is down, its share of the slots is idle from 10 s later until etcd returns.

**Open.** Three excesses are left: reads that a silent puller still runs after 4 s, those 10 s if a firewall resets connections, and the share of one that has lost etcd as well.
The others cannot tell a puller that froze with reads at a node from one whose machine is gone, and no node says what it is running. To count those reads for ever would stop every snapshot on a node whose slots a lost machine held.

**Why it must stay.** Take a puller that holds all of a node's slots and falls silent. If it froze, its reads may still run; if its machine is gone, they may have ended. The others see the same in both cases.
So any rule either lends those slots after some time, and may pass the cap, or never does, and stops that node's recoveries for good. Only the node could end that, and TiKV lets no client list or cancel another's reads.

| Considered | Why not |
|---|---|
| A deadline on every read, with slots lent again only after it | A catch-up has no bound on its length. A page's would have to be its patience of 30 s, for which a failover's pages and history would stand still |
| Have the silent puller cancel its own reads | A frozen one cannot, and one that is cut off from the node cannot reach it |

The failures of `scan_cap` in full-size runs with no such fault had [another cause](saturated-window-breaks-the-cap.md).

**After a stall of PD.** In two runs [on separate machines](../separate-machines.md), a node saw seven pages at once, just after PD had stalled for 2 s beside a slow puller. `31c0d053` closes two holes that a reading found, but no run has reproduced the excess, so that fix is unproved.

**Tests.** `slots.TestAHomeThatIsCutOffForGoodLendsOnlyItsShare` and `TestAPullerThatSeemsDeadAndStaysAMemberHasItsShareKept`. `TestTheCapCountsTheLongReadsOfASilentPuller` is expected to fail.
