# A move to other topics forgot the rows whose deletes a seek had skipped

**Found by** an independent model-run test of [the list of such rows](skipped-changes-hide-inherited-rows.md).

**How it showed.** A seek skipped five deletes, and later `update --changes-only` gave the sink other topics. After a `TRUNCATE`, readers who had followed it kept the five.

**Cause.** Each pattern of topics has its own register, and a move carried nothing over.

**Fix.** The catalog remembers the former place until the sink has acknowledged something. The sink first copies the lists of the register there, if its brokers have that and let it read.

**What stays** is [an open bug](topics-readers-keep-unknown-rows.md): a move to other brokers.

**Tests.** `tables.TestReadersWhoFollowAMoveLoseTheRowsWhoseDeletesWereSkipped` and `kafka.TestAMoveCarriesTheRowsWhoseDeletesWereSkipped`.
