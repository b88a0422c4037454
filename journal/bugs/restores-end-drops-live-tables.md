# The end of a restore took live tables and partitions out of a stream

**Found by** an independent model-run test of imports and restores.

**How it showed.** One partition got its first row during an unrelated restore. At its end a stream of raw keys cleared the others, and left out their later changes under fresh watermarks.
A stream of tables said that one was dropped, if another import had just filled it or still held it.

**Cause.** At a restore's end a puller names all that there is, and the stream drops the rest. It named the unchanged tables, and the effects on the others. A table could have changed with no effect on that stream, or on some of its prefixes.

**Fix.** Such a commit has every table, and the puller names whatever no effect has named.

The random operations missed it, since they follow no raw keys, and their tables have no indexes.

**Test.** `TestARestoresEndKeepsATableOfWhichItConcernsOnlyAPart` in `test/tables`.
