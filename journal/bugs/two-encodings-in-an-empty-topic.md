# Two sinks that both found a topic empty wrote it in two encodings

**Found by** reading the check, which looked at a topic only when a sink first took it.

**How it showed.** A pattern of topics and a plain name, or tables and raw keys, are different places to the catalog. If both sinks began before either had a row, both delivered.

**Fix.** A part looks at each topic again between sending its first records there and committing them. It reads open transactions too, so of two that race at least one sees the other. The first to commit keeps the topic, and the other stops.

A claim in the topic itself, as an aborted record, would refuse the later sink sooner. It was not built: readers that do not ask for `read_committed` would meet it in every topic.

**Test.** `kafka.TestAnEmptyTopicGoesToTheFirstEncodingThatCommits`.
