# After two seeks, a copy that goes by names keeps a dropped table's rows

**Found by** an independent model-run test of [the fix for such copies](copy-by-name-is-wrong-after-seek.md).

**How it shows.** A consumer is away while `t` is dropped and created again. Its subscription is sought to between the two, and then to now. A copy that matches tables by name keeps the dropped rows under a watermark. One that goes by id is right.

**Cause.** The first seek lists no `t`, and counts on that list to drop it. Nobody reads the list, and the second seek looks only from the first one's time.

**Open.** No fix has been tried. A seek could owe a clear of every id that the copy may have and that its list lacks, in `schema.Names`.

That test's random runs also had two wrong copies by name with no seek, in 694 checks. One followed an import, and the other probably an unacknowledged read. Neither was traced.

**Test.** The last step of `tables.TestCopiesByIDAndByNameAreRightAfterASeekAmongOtherNames` is expected to fail.
