# A newcomer to tables is not live in time after every log is lost

**Found by** [a run of the history's speed](../history-speed.md#what-stands-in-the-way), which was invalid since the lab's cores were full.

**How it showed.** All pullers lost their disks 85 s into an exact snapshot. The scan and the history ended at 165 s, but the newcomer was still 117 s behind at 230 s. No row was wrong.

**Cause.** Not traced. Its history came in key order across three schema changes, three legs were cancelled and their slices read again, and nothing flowed for 20 s.
We suspect that the stream's own disk overflowed, [which wastes that read](table-debt-is-read-again-for-each-ddl.md).

**Open.** It has been played only that once, and nothing has been tried.

**Scenario.** `journal/scenarios/history-newcomer.yaml`, on 32 cores. It takes a backlog of gigabytes at Larkspur's size.
