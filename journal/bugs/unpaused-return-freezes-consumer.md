# A consumer that returned to a cluster where it was never paused froze its copy

**Found by** a model's review of [the fix for a return to another etcd](return-to-old-etcd-freezes-copy.md), and then played on real processes.

**How it showed.** A subscription was imported into a second cluster, and its consumer went there and came back. Nothing was paused or restarted. The epoch fell, and a copy that compares versions ignored every later change.

**Cause.** The witnesses were asked only at a start and a resume. Asking in the upkeep was rejected, since a mend would end the stream of a consumer that is only idle.

**Fix.** A takeover asks too, by the same rule, before its stream begins. It counts only consumers of the same subscription id, which an import keeps. By name alone, two clusters' namesakes whose consumers come and go would refill at every turn.
A first try kept each answer for twenty times as long as it took, to spare PD. But a return that is missed once is hidden by the next acknowledgement. So each takeover has a read that began after it came, and a crowd shares one.

**Cost.** A takeover reads PD's notes, which now have two entries for a consumer's subscription. If PD does not answer within a second, takeovers go on for 5 s with what was last read, and [are looked at later](slow-pd-hides-return.md).
An import that is read in turn with its original, by other consumers, is refilled at each turn: create that one afresh.

[Other cases are left](two-clusters-serve-one-copy.md).

**Test.** `catalog.TestAConsumerThatReturnsWhereItWasNeverPausedIsMended`, and the others of `arrival_test.go`.
