# A return to an earlier topic in another shape mixed encodings, and kept deleted rows

**Found by** an independent model-run test of the sinks.

**How it showed** A raw sink left a topic and came back with `protocol=debezium`. The topic kept its 10 raw rows, 5 of them deleted, beside the new ones.

**Cause** Only the latest destination was remembered, and a clear skipped records whose keys its encoder would not have written.

**Fix** A subscription remembers the last 32 topics that it has left, and a return in another shape is refused. A clear also deletes the subscription's own rows of another shape, for topics that it does not remember. Putting the shape in a header was the other way, but a check would then have had to read the topic within its few seconds.

**Test** `TestAReturnToATopicInAnotherShapeIsRefused` in `test/sinks`, and `TestAClearDeletesItsOwnRowsOfAnotherShape`.
