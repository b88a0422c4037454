# A slow reader's long turn ended between two of its writes

**Found by** repeating `TestLongTurnsLeaveQuickReadersMostOfTheTime`, which failed 3.5% of its runs.

**How it showed.** The slow reader got one row in three minutes, and not two. A trace showed its long turn ended at the very moment that its write finished.

**Cause.** The product's. A [long turn](slow-link-starves-beside-quick-readers.md) lasted only while the connection was in a write. A review in the gap after one ended the call, after the quick readers had waited ten seconds for nothing. A message of several writes has several such gaps.

**Fix.** A write is needed to begin a long turn. The turn then outlasts gaps of up to 16 s by the link's clock, and those count against its ninth of the time.

**Tests.** `TestALongTurnOutlastsTheGapsBetweenItsWrites` fails every time without the fix. The former test is unchanged, and passes 20,000 runs.
