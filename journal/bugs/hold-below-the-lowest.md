# History above the safepoint was refused as gone

**Found by** a model's reading of TiKV's and PD's source, and then shown on the stand-in.

**How it showed.** A create was told that its start was before the GC safepoint, and `cluster status` showed that it was not.

**Cause.** PD 8.5 takes no hold below the lowest of all. That rises between collections, when a laggard moves on.

**Fix.** The refusal says that the history can no longer be held, and names a timestamp that works. Accepting it would promise history that the next collection takes, and a seek would give up a sound position for that.

**Test.** `TestHistoryThatCannotBeHeldIsRefusedForWhatItIs`.
