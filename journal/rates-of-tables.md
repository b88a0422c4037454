# The rates of tables' sinks on eight cores

On three shared cores, the rows for a second of CPU promised 1.7 million a second into Parquet on eight, and 1.2 million into Kafka. That guess was wrong: [eight cores](../docs/performance.md#snapshots-of-tables) give about 1.0 and 0.8 million.
The process uses only five or six of them, over runs of about ten seconds that include its start and its last flush. What idles the rest was not traced.

Both profiles are flat:

| Share of the CPU | Parquet | canal-json |
|---|---|---|
| Decoding rows, and making columns or records | 18% | 31% |
| The library, with its compression | 17% | 27% |
| Sorting rows by table, by way of the disk | 8% | |
| Copying and clearing memory, in any stage | 17% | 20% |

## What was tried

Both are in `f763454f`, and were removed. Old and new ran alternately, three times each.

| Change | Before | After |
|---|---|---|
| A loading replica's four parts take 4,096 neighbouring keys in turn, and not 256 by hash, so that fewer pages split. Thousands of rows a second | 111, 110, 105 | 91, 99, and one run cut short |
| The file sink keeps every table's buffer for the next rows, since growing them took 6%. Thousands of rows a second | 812, 1,041, 1,072 | 1,049, 1,112, 1,042 |
| The same, for a second of CPU | 176, 208, 216 | 222, 219, 219 |
| The same, in one pair on three cores | 214 | 200 |

Each run reached its time limit before MySQL's changes were timed, so those have no figure on eight cores.

## Why PostgreSQL still has two sinks

Replicas and tables of raw keys share their sessions, their kinds of refusal and `WriteByHalves`. Their claims and sweeps stay apart.
A table of raw keys has parts in several processes, each with a share of the keys, and its progress is a released format. A replica has one stream, and marks rows by a digest, since only the server knows which keys are equal.
