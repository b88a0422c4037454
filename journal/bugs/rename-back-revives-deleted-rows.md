# A table that was renamed back had its deleted rows again in a Kafka archive

**Found by** an independent model-run test of the archives.

**How it showed.** The archive did not skip deletes. A table was renamed, lost a row, and got its first name back. That name had the row for good.

**Cause.** A rename leaves an archive's records under the former name, where no later delete reaches them.

**Fix.** If the archive follows deletes, they are [set aside](rotated-table-overwrites-kept-records.md) when their own table returns too.

**Test.** `kafka.TestATableThatIsRenamedBackFindsNoRowThatItHasDeletedSince`.
