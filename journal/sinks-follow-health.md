# Sinks follow health

## The problem

Parts went to runners by hashing alone. A new puller that lacked a secret took working sinks and stopped them. One with a sixth of its CPU kept a part that lagged over a minute.

## The rule

A part stays with its runner until another has shown that it would do better. Each runner publishes, for each sink that it has reason to, whether it is unfit, ready, or ranked behind the others. Every process still computes the same assignment.

| A runner | Finds that out by |
|---|---|
| Is ready for another's part | Connecting to the destination, and having twice the CPU to spare that a starved incumbent gets, with under a tenth of its own timers late |
| Is unfit | Failing that, or failing the check after its own part has failed for 5 s. It checks again every 30 s |
| Is ranked behind | Most of 5 s of its timers firing over 10 ms late, while it runs the sink |

If all are unfit the destination is at fault, and nothing moves. A process that has lost its work always looks well, so a rank outlasts the starvation: by a minute, and four times as long at each repeat, up to an hour.

## Options

These were compared on paper.

| Option | Why not |
|---|---|
| Move a late part, and keep it wherever it went fastest | The purest judgement by outcome. But a part is also late in a long DDL, a snapshot or an outage of its destination, and each trial would cut that short |
| Let the newcomer try, fail and give the part back | Every added puller would stop working sinks for a moment |
| The pullers' health by heartbeat | It measures the feed, which a process that runs only sinks lacks. Nor do all see it alike, and the assignment needs one view |
| Publish each runner's spare CPU | A steady write to etcd. Only a starved runner publishes a figure, once |

The model's first find: a runner that had one of a sink's parts skipped the test of CPU for the next, and took parts from a busy process that was far larger.
The sinks' tests found two more. A folder with no mount passes the check of `create`, which compares runners with each other, so a runner now compares what it finds with the sink's identity.
That check also creates tables, topics and a folder's name, which would get in the way of a restore. So a runner's own check only connects.
And ranks were at first for good, with no margin between starved and well. On a crowded machine a process that had been starved for one window never got its parts back.

An independent test found [a wrong folder](bugs/first-run-binds-an-unmounted-folder.md), and [three gaps](bugs/unfit-process-still-gets-parts.md), all since mended.

## Measured

One run each, on the final rule.

| | Before | After |
|---|---|---|
| A file sink's lag, after its puller is cut to 2% of a core | 64 to 67 s | 7.3 s at most |
| Twelve replicas, when a puller without their secret joins | Some stop for good | All go on |

## Moves beside dead pullers

A sink's successor waited 10 s whenever a silent puller had no witness left, so for a minute after a crash every move paid that.
Now a predecessor that has had its turn, and releases its lease, ends the wait: a sink's session is in one process alone, so no other can hold a lease for it.
Asking etcd how long ago the silent puller renewed its entry would also cover a predecessor that crashed. It was rejected, since a leader that has just been deposed overstates that time.

With pullers added, stopped and killed every 14 s, sinks then lagged 11 s after one kill and **26 s** after another, where it had been 48. The long polls of that wait counted as an outage, so a new puller ended the attempt, and the next waited anew.
They count no more, and one run then had 15 s at most, which is the roster's 5 s and that wait.

While a runner of `ef3b092d` is listed, all go by hashing alone, since it would leave a part to a runner that had declined it.
