# A change during a DDL's scan made a subscription want all rows

**Found by** a model's reading of the catalog.

**How it showed.** A subscription with no snapshot was changed or sought while a DDL's rows were owed. From then on it counted as having had a snapshot, so added tables, moves and imports sent all rows.

**Cause.** Any position that owed rows marked its generation as one with a snapshot.

**Fix.** Rows that are owed among TiDB's tables do so only if the subscription wants rows already.

**Cost.** None.

**Test.** `catalog.TestAChangeDuringADDLsScanAsksForNoOtherRows`.
