# Tables of events stayed empty as copies

**Found by** an independent test of topics, dispatchers and DDL messages.

**How it showed** A table that was added under a paused sink had 1 row of 31, and so had an archive. A removed table's rows stayed.

**Cause** Only topics that a writer of events had entered were filled again, and never an archive's.

**Fix** A table that no writer has entered gets its rows if the subscription was let off any, and has written before. The first draft lacked that last condition, and sent old rows to the readers of an earlier release's imported subscription. An archive is filled, and not emptied. Removing a table marks its topic too.

**Test** `TestCopiesGetTheRowsThatEventsWereLetOff`.
