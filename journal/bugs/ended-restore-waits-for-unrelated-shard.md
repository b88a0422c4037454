# A restore that had ended waited for every shard of the store

**Found by** an independent model-run test of earlier suspects.

**How it showed.** With an unrelated node cut off, a restored table had no watermark for as long as the cut lasted. The status named a key that was gone.

**Cause.** The last survey had to read every empty table, tried each shard for ever, and dropped its errors.

**Fix.** A shard gets 15 s. The ids that are then unread count as filled, unless they are proved occupied. They are listed one by one, which pullers of the release before also obey. With over 100,000 of them the survey still waits, and the status names the shard's key.

**Cost.** Those tables, most of them empty, are scanned.

**Test.** `imports.TestAnImportEndsThoughAShardIsCutOff`.
