# An earlier command's export through a new gateway could not be imported

**Found by** an independent test of the fixes to backups and upgrades, before they were released.

**How it showed.** The `fairfeed` of `9d9df55` exported through a new gateway, with success. The import said "it has no epoch".

**Cause.** A puller packed the fields that an earlier program would drop only if its caller named no current protocol. A gateway names its own, whoever calls it.

**Fix.** The request decides, since it passes through a gateway unchanged: an export is packed unless it is asked for by pages, which no earlier program does.

**Test.** `admin.TestOnlyAnExportForAProgramOfAnotherReleaseIsPacked`, which had expected the header to decide.
