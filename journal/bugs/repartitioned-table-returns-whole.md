# A withheld table that is repartitioned outside the rules comes back whole

**Found by** an independent model-run test of [tables that are held back](../held-tables.md).

**How it shows.** An excluded or narrowed table is renamed to a database that is not followed, given `PARTITION BY`, and renamed back under a new name. All of it is sent.

**Cause.** It has a new id and a new name, and streams do not trace tables outside the rules. The lineage keeps too little of its shape to take it for a look-alike.

**Fix.** Streams, seeks and changes hear of every table that gets a new id, and carry its aliases over if it has any. The lineage also keeps each table's column names, so a copy that is made outside the rules, or in history that is gone, is held back although its original has left. Either alone was too little: columns can be renamed outside too, and a copy has no id in common.

Two mistakes came on the way. A stream with no tables left has no first step, so it never loaded the departed ones. And a table that came back was held for looking like its own held copies.

**Cost.** Up to 256 KiB of names in a lineage, before compression. A new table is held back if it looks like one of the last 1,000 withheld tables that went.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`away`) and `view.TestATableThatGotAnotherNameAndIDInLostHistoryIsHeldBackWithItsCopies`.
