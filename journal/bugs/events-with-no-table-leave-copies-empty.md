# A sink of events that had written no table left its copies unfilled

**Found by** reading [the rule for topics that begin to serve copies](rebuilt-topic-keeps-truncated-rows.md).

**How it showed** A sink of events with no snapshot had opened its topics, but had had no table yet. It was paused, sought past a table's first rows, and updated to copies. Those rows never came.

**Cause** Only an entry of a topic or a table showed that the readers had been of events. With none, the subscription passed for an earlier release's, whose readers must get no old row unasked.

**Fix** A writer notes its subscription in the register as it opens the topics.

**Wrong guess** That a sink which had never run had this fault, and that the catalog must ask for the rows. Until a writer has opened a destination, any other URI is a move, which brings a snapshot or is refused.

**Cost** One small transaction at each start.

**Test** `TestCopiesGetTheRowsThatEventsWereLetOff`.
