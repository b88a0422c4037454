# A paused sink kept every other subscription out of its topic

**Found by** an independent model-run test of the fixes to the Kafka and webhook sinks.

**How it showed.** A sink was paused, and moved to an empty topic. A create there, with keys that nobody had followed, was refused: the first "has yet to delete its rows".

**Cause.** The new rule that [a topic's key has one owner](../kafka-clear.md) waits for a former owner's deletes. A sink that owes a search for strays may delete any key that it does not follow.

**Fix.** A paused sink's search does not count. It begins after the resume, and leaves out what others follow by then. A running sink's still does, until it is acknowledged.

**Test.** `sinks.TestAPausedSinkKeepsNoOtherKeysOutOfItsTopic`.
