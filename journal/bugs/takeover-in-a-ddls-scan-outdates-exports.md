# A consumer that took over during the scan that a DDL or an import brings outdated every export

**Found by** the history check, in seeds 9158 and 9230.

**How it showed.** After a restore of etcd, a subscription to tables that nobody had changed was held, and then sent all its rows again. No copy was wrong.
In 9230 that refill seemed never to finish. It had no consumer: the check's operator stops at its first failure.

**Cause.** The catalog took a new consumer's first acknowledgement for a restored copy if it owed rows that the stored one did not. A DDL brings such rows too, as do new rules for tables, and writes nothing to the catalog.

**Fix.** A position says since when it owes each such key: the timestamp of the DDL, or the edition of the rules. If that is later than the stored position, a stream from any earlier export will scan the key too, so the export stays current.
The field is left out past 8 KiB, which is about 150 tables that separate DDLs brought and that are all still unscanned. A takeover then costs what it did before.

**Rejected, by reasoning alone:**

- *Excuse every table's keys at a later timestamp.* A copy that was restored to a later position of an abandoned history looks the same, and an export would then vouch for rows that it lacks.
- *Note at the takeover whether its position descends from the acknowledged one.* That needs nothing of the merge, but cannot tell after an import or a change of parts, which forget who acknowledged.

**Tests.** `TestTakeoversAmongTheScansOfDDLsOutdateNoExport` and `TestATakeoverInADDLsScanOutdatesOnlyExportsFromAfterThatDDL`.
