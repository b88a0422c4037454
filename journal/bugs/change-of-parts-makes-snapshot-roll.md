# A seek that asked for an exact snapshot got a rolling one, after a change of parts

**Found by** the history check, in seed 11005 with `--extras all`.

**How it showed.** The rows came as of later times than the seek had named, and some changes came before them. The copy was right at its first watermark.

**Cause.** Keys had been removed and added back with no scan, and the parts were changed before anyone had acknowledged that. A new part may then clear those keys again, so it must scan them.
The catalog recorded this as a rescan. A seek back behind a rescan must roll, since that stands for rows which no feed carried, but here there were none.

**Fix.** Such keys are cleared and scanned like those that change parts.

**Test.** `TestASnapshotFromBeforeAChangeOfPartsIsExactIfNobodyAskedForARescan`.
