# Among 200,000 tables or more, a lost puller or a new table can hold streams up for over 10 s

**Found by** the lab's runs with [a million tables](../lab-tables.md#a-million-tables). At first a `create` among them did not return in 200 s. [That is mended](../a-million-tables.md), and these remain.

**How it shows.** Each was seen in one or two runs, and no row was wrong.

| Scenario | Miss | What is known |
|---|---|---|
| `many-tables` | Lag reached 16 s after a puller was killed, and the analyst was not live by 180 s | Pullers used 1.5 of their 2 cores. About 61,000 feeds were opened, which fits heirs that had no second copy. The analyst then read those shards' history at the pace of a full CPU |
| `million-tables`, on a host that withheld 20% | Streams stalled for 10 s after truncations | The new tables waited for routes. The router takes ranges in order of time, and second copies or a moved slice put one there for each table |

**Tried.** Each route cost about 90 µs under the feed's mutex, most of it in retracting the log's stamps. That is now done once for each batch, and neither scenario has been played since.

**Open.** Left to try: routes for the keys that streams read before all others, and second copies that a scan's CPU does not keep out.

**Scenario.** `scenarios/extremes/many-tables.yaml` and `scenarios/extremes/million-tables.yaml`. No small test can show this, since it takes that many tables.
