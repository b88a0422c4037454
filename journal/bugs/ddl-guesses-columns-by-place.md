# A DDL message filled a new column from a dropped one

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** `DROP weight, ADD refund` came as a rename, and a conversion with a rename and a move as a drop.

**Cause** Two columns were taken for one if they had the same name or place.

**Fix** The steps of TiDB's DDL name the column that is converted, and the message goes by that.

**Test** `TestAReaderWhoRunsTheMessagesHasTheSourcesRows`.
