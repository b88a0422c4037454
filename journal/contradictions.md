# Where the manual contradicted itself

A model's reading of the manual of `9d9df55` listed twenty pairs of statements that could not both be true. Where the product fell short of the stronger one, it was mended. Where the stronger one was only loosely put, the words were.

| The two statements | Settled by |
|---|---|
| A non-null watermark means the store's rows, but not after a skip | The product: such a table has [only a partial watermark](../docs/internals/sinks.md#progress) |
| A puller stays within its limit, but accepts 64 MiB and passes it | The product: a limit that cannot be kept is refused |
| An import is all or nothing, but a large one is several requests | Words. etcd bounds a transaction, and an import can be repeated |
| Lag is the watermark's age, or the acknowledged position's | Words: the concepts name both, and the promises bound the first |
| Only a seek starts a generation, but so does the move of a sink | Words: a move is a seek |
| With no acknowledgements the state becomes `running`, or stays `scanning` | Words: only a consumer that has acknowledged some of the snapshot is waited for |
| A key stays in its part, but a seek may divide the keys anew | Words. Such a seek has a snapshot, and sends `Reassigned` |
| No JSON field is removed, but `standbys_shed` was | Words. Bringing back a field that is always 0 would be code for old programs only |
| A subscription waits only on its own shards, but also on faults | Words: it waits for no other subscription's |
| Rows follow a takeover after 5 s, or after a minute | Words in the `.proto` file. The longer waits rule out a second consumer |
| Three rules are enough, but a copy needs `Clear` and versions | Words |
| Stop on `ABORTED`, or subscribe again | Words: the message says which |
| The HTTP consumer reconnects with no session | Words: it must send one, or it displaces its successor |
| The `.proto` file lists four final errors, and the manual more | Words in the `.proto` file |
| Files deliver once, but a seek writes changes again | Words: once in an epoch |
| An import ends every session, but leaves some subscriptions alone | Words |
| Consumers go on for a minute without etcd, and sinks do not | Words. A sink's part is owned through etcd |
| A consumer that is back within `--hold-ttl` misses nothing, but a position expires at twice that age | Words |
| Acknowledgements only rise, but a restored consumer's first replaces a later one | Words: one consumer's only rise |
| An exact snapshot stays exact, but a new scan makes it rolling | Words: it depends on whether it is still under way |
