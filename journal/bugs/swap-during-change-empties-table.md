# A swap of two tables during a change of rules empties one for good

**Found by** an independent model-run check of clients' records.

**How it shows.** `RENAME TABLE one TO tmp, two TO one, tmp TO two` commits while `change --remove-table db.one` is under way. The stream reopens, lists `two`, clears it and sends no rows. If the swap had been acknowledged, `two` is held back instead. It took 9 of 21 staggered tries.

**Cause.** New rules get their lineage a moment before they are stored, and a stream of the former rules goes on until its puller hears of them. So a position can be past DDLs that the new rules never followed. The comparison of rules traced from the position, the stream from the acknowledged one, and a later seek or change from there too. Each could reach another verdict on what is held back.

Reading showed a second gap. The change replaced the stored lineage, and with it any hold that a stream had stored meanwhile. The former rules then seemed to have sent that table, so new ones that release it owed no rows.

**Fix.** `Subscription.TraceStarts` says where tracing begins, for streams, comparisons, seeks and changes alike. That is where the lineage ends, if a part came to its position by the former rules, a create or a seek. A change merges the stored lineage into its own as it is published.

Tracing from the lineage's end at every opening was not built. A lineage is stored only when it gains something, so its end may be hours old.

If the store has collected that history before the consumer returns, the comparison and the stream both go by the list of tables. The table is then held back, and `describe` names it.

**Cost.** Until a part acknowledges a position past a create or a seek, or under new rules, its streams read the DDLs since the lineage's end as they open.

**Test.** `tables.TestNewRulesFollowTheDDLsThatTheFormerOnesPassed` and `catalog.TestAChangeKeepsTheHoldsThatAStreamStoredAfterItsAcceptance`.
