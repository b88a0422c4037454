# `from-ticdc` changed what settings meant

**Found by** an independent model-run test of moving from TiCDC, by reading TiCDC's source. The last four were its leads, or on the list of known bugs.

**Cause.** Settings were matched by name, and whole tables of them counted as harmless.

| Setting | What happened | Now |
|---|---|---|
| A condition with a date, under `--tz` | A `TIMESTAMP` was compared in UTC, hours off | Refused. The command knows no column's type, so a `DATETIME` is refused too |
| Ignoring `drop table` or `truncate table` | Purged partitions stayed, and unique indexes went | Refused unless the partitions' events are ignored too. If deletes are ignored, the copy is meant to keep purged rows, and it gets a note |
| `large-message-handle-compression` | Values came uncompressed | Refused |
| A column selector | A stored column that was made from a left-out one went too | A note, with the remedy. Refusing would stop every selector, since the command sees no definition |
| `kafka+ssl`, with no other word of TLS | Plain text | Refused |
| `rules` under a table such as `[scheduler]` | Every table was followed | Refused |
| The checkpoint | TiCDC's stands at a DDL that it has yet to run, which was skipped | The subscription starts one below, where TiCDC's own GC hold is |
| Events or copies | `readers=events` and rounded numbers, unasked | `--readers` must say. `--start-ts` can only continue events, so it counts as that choice |

**Cost.** A replica then [stopped at a DDL that *had* run](checkpoint-at-a-ddl-that-has-run.md).

**Not followed.** TiCDC hashes a `columns` dispatcher's names as the file spells them, and Debezium's `TIMESTAMP` in its own zone. Changefeeds from before 6.5.6 are case-sensitive with no line that says so.

**Tests.** `ticdc.TestWhatWouldChangeItsMeaningIsRefused`, `TestCopiesGetEveryRowAndDigit` and `TestADDLAtTheCheckpointIsNotPassed`.
