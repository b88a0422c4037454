# A Kafka clear reads the whole topic again in each new process

**Found by** reading the code, as [the journal on convergence](../sink-convergence.md) records.

**How it showed** A part that is moved or restarted more often than its topic takes to read would never get past a clear.

**Cause** How far the clear has come is kept in memory and on the scratch disk. The same goes for [the search for schemas' names](heir-without-scan-keeps-other-names-rows.md).

**Fix** The part saves a checkpoint in `--data-dir` once a second: its offsets, the tally's summaries that are in memory, and a second name for the tally's file. The next process there goes on from it, for a clear, a purge and both searches.
A checkpoint only sums up committed records, so an old one is as good as a new one, and a lost or damaged one costs only time. A part that moves leaves its checkpoint behind. Each process keeps its own, so the work ends however the part wanders among them, if it comes back within an hour.
What no checkpoint covers is one reading of the tally from the local disk. A process that always starts with an empty disk still starts over.

With a topic of 240 MB behind a slow link, and the puller killed every 20 s, the clear ended in the second process, after 41 s. Under `ef3b092d` it had not ended after six. That was one run each.

The wrong guess below was that the progress must be where *every* process can reach it. It need only be where some process will.
The first draft kept a checkpoint whose file was damaged. Each new process then loaded it, and failed on the same checksum.

**What failed before** Offsets alone cannot be resumed from, since no key is judged before its partition's end.
An aborted record could mark a finished partition, but would have to be searched for, and would not help a topic of one partition.
Reading backward would judge a key at its first sight, but must then remember every key seen, to spare its older records. In either direction the progress is a set of keys, which is as large as the compacted partition.
The topic is the only place that another process is sure to reach, and reading the set back from there would take about as long as starting again. So only the repeat of a finished clear could be made cheap, and a wrong mark there would lose deletes, where today only time is lost.

Deleting as it reads was built: each eighth of a partition was judged alone, so that its end could be stored. It lost rows. A window shows an old row and not what has replaced it, so the clear deleted all 5,000 rows of an heir in `TestLeftoversAreJudgedByTheirLastRecordHoweverMany`.
That is not only so for a handover. In `TestAClearThatANewProcessRepeatsTakesNothingBack` a repeated rescan deleted the sink's own new row. A stored offset would prevent that only while it is never lost, and a missing one looks like a clear that has yet to begin.

A mark for each finished partition, in a consumer group's offsets, would divide the time by the number of partitions. It would not close the bug, since one partition can outlast a process too. It also needs a right that users have not given, and risks deletes to save time, so it was not built. No refusal applies: the result is right, and only late.

Two more designs were weighed, and not built:

- A clear's notice shows that it is finished, so a repeat could read on from there. That would pass the test below, and help no clear that is cut short.
- The tally could be logged in aborted records. The next process must then read that log, and every other reader must download it, so it only divides the time.

Reading backward was built for raw keys, as a prototype whose marks were in memory. It judged windows of 1,000 offsets, and remembered only the keys whose last record must stay. Its mark was an offset, and the windows that had such keys.
It was given 1,000 keys of ten versions each, and ended after every second window. The rows came out right, but it was dropped:

- It wrote 10,000 deletes for the 1,000 keys, since each window deletes a key again. To remember the deleted keys is the very set that cannot be stored. For tables those deletes would also have old values.
- Alone in its topic, no try read over 4,000 offsets. With ten rows of another subscription among them, the tries read 2,000, 5,996, 7,996, 9,996, 11,996 and 12,026, which is more than starting over.

**Tests** `TestAClearEndsThoughNoProcessLastsForAPartition` and `TestAClearThatANewProcessRepeatsReadsOnlyWhatIsNew`.
