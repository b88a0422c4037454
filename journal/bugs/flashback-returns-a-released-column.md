# A flashback brings back a column that a command released in silence

**Found by** [the allow-list's model](../allow-list.md), at history 205,815.

**How it shows.** A renamed table is held to the list of columns of its former name. It drops a column that the list left out.
`change --columns 'TABLE: *'` then releases the list, and prints nothing, since no present column is newly sent. A flashback to before the drop brings the column back, and streams send it.

**Cause.** `release` in `tidb/view` compares only the present columns. The rule does say that the table is sent whole, but each value that was withheld must first be named.

**Open.** No fix has been built. An alias will not do as it stands, since it withholds only what some rule leaves out, and after `*` none does. The entry must keep the dropped columns that it knows of, so that the flashback stops the stream.

**Test.** `view.TestAFlashbackSendsNoColumnThatNobodyWasToldOf` is expected to fail.
