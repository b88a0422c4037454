# A topic's readers keep earlier rows that neither it nor the store shows

**Fixed,** by [a rule](../only-what-it-wrote.md) that prevents each case below. It is what the fixes for [topics with no snapshot](unsnapshotted-topic-keeps-truncated-rows.md) and for [skipped changes](skipped-changes-hide-inherited-rows.md) have left.

**Found by** the model that wrote the first, and reproduced by an independent model-run review.

**How it shows.** Readers have their copy from before the topic. A `TRUNCATE`, a drop or a seek with a snapshot then leaves some of those rows, with no error.

**Cause.** These formats can only delete a row by its key, and the sink does not know what its readers had.

**Rows that went in history which is gone,** unless the topic has another program's records. No fix is possible once that has happened.
Take two runs that differ only in a row from before the topic, which was deleted in that history. The store, the topic and the catalog end the same in both, so the sink does the same, and cannot name the row.
It could only stop in both. But readers who began with the topic leave the same traces too, their copies are right, and the manual prescribes this seek. To list every key beforehand is the scan that was declined.
A delete of the subscription holds no history, so a successor that comes after the store's GC is such a case.

**Rows of a table with no key, whose values new rules withhold,** for readers who find rows by their values. Only those values could delete them, and to send them [was a leak](inherited-deletes-send-withheld-values.md).
Readers who go by the record's key, as the manual says to, are right, and the sink cannot tell them apart. A stop would hit them at every `--remove-table`.
The same holds for a withheld key if the sink is sought before it has first run. New topics are the remedy for that stop, and look just the same.

**Raw keys in Debezium without `watermarks=true`, whose deletes an earlier seek or a successor skipped.** A clear [now reads the store](inherited-raw-keys-outlast-a-clear.md), which no longer has these.
Tables list such rows in their register. A topic of raw keys has none, and its readers fail on any record but a change. A second topic would need rights that released sinks have not been given. That was not built.

**Rows whose deletes were skipped before a move to other brokers with `--changes-only`,** for readers who follow it. A move [copies their list](move-forgets-skipped-rows.md) from the former register, which only the former brokers have.
That copy was built, and finds nothing here. To reach those brokers, the catalog would have to keep the former URI and its secrets. That was not built.
By reading, no list has the skipped deletes of a table that the former topics had from its snapshot on, nor those of a seek that the sink had not begun when it moved.

**Rows that new rules drop before the sink has first run, if their topic does not exist yet.** A fix [was built and undone](unrun-topic-keeps-rows.md): it made the topic and sent the deletes, which published the keys of a table that was removed to keep it out.
The sink cannot tell that from readers who have the rows and wait for the topic.

**Fix.** A topic for copies gets every row once, so the sink needs no row from the store.

| Case | Now |
|---|---|
| History that is gone, and raw keys whose deletes were skipped | The topic has those rows, and a purge or a clear finds them |
| A keyless row whose values are withheld | Its delete repeats the topic's own record, so nothing new gets out |
| A move with `--changes-only` | It is refused, for `--snapshot` |
| Rules that change before the sink has run | They are refused until the snapshot is delivered |

An earlier release's topic stops or refuses in each of them. If its rows are no longer in the store, the only remedies are new topics and `readers=events`.

**Tests.** `test/tables/unseen_rows_test.go`, `catalog.TestNoRequestPassesOverAnUnseenRow` and `internal/sink/kafka/unseen_test.go`.
