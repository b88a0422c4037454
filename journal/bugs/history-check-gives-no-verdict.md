# The history check hangs, or fails a sink that never ran

**Found by** its own seeds 10002 and 98008, with `--extras all`. An independent model-run test took the dump that explains the first.

**The hang.** Before etcd is lost, each consumer is retired, which waits for its stream's first event. A batched consumer has none before its first batch. With two scan slots the faults starved its snapshot, and the faults went on until the loss was over. The wait did not heed its deadline.

Now the faults end at that deadline. Whatever still waits two minutes after the last of them has hung, and the run fails with that. A run that passed before is played as before.

**The false failure.** A table that could never be read failed the run, though its sink had been moved away after 0.15 s. It is now excused only if the sink has left, no status showed it acknowledge anything there, and PostgreSQL's last answer was that there is no such table.

Waiting for the table before each move was rejected, since it would take the quick moves out of the workload.

**A third, in one run of seed 9101.** A peek was said never to have been cut off. A seek had ended its stream, and 0.3 s later a delete and an import brought its generation back, so that it reconnected rightly. The check allowed that only with no seek in between. It now asks that the peek opened again after the delete, whichever generation that ended.

**Tests.** The two seeds; see [the runs](../history-runs.md).

## The verdict was still false

Both seeds then failed with "the subscriptions were not recovered in time". In a run of 10002 that we traced, etcd had not even been lost by then. The check was still waiting for a batched consumer's first batch, so its 30 s of faults lasted 270.
Etcd was lost at 377 s, and every subscription was recovered 6 s later. No promise says that a snapshot ends while a fault begins every second.

A batched consumer has its session, and so its generation, once `Subscribe` has returned. The check now waits only for that, as it waits only for `Opened` with the others. Seeks, takeovers and the loss of etcd can therefore strike such a consumer before its first batch, which they never did.
No limit or deadline was changed. The faults of seed 10002 now last about 100 s, and its failure of `delivered` was then [a bug of the pullers](waiting-streams-keep-each-other-out.md).

Seed 98008 had once ended with no verdict, since placement did not answer. One way to that was an error within the loss of etcd. That now fails the run and ends its operators, and the record is still judged. With such an error planted, a short run gave its verdict.
Our first try let the operators go on, and one of them panicked. There is still no verdict if the stand-in cannot tell the outcome of the writes at the end.
