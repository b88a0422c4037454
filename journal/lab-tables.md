# The lab computes tables and DDL

## Problem

The main job had never run on typed rows. The [SQL front](sql-front.md) stores every row and needs MySQL, so it cannot write Larkspur's 400,000 changes a second or serve the demo.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who writes the definitions? | A store client, at the DDL's time | Not built. Its commit timestamp is known only afterwards, and later still under faults, while every node must know in advance when a new id gets rows |
| | They are computed rows, with listed versions, in a shard of their own | Built. Locks, catch-ups, splits and every fault apply to them, and the nodes' code did not change |
| Where does a new id's data lie? | In shards made at the DDL | Not built. Rows are numbered densely, and the ledger relies on that |
| | In shards set aside, whose clock stands still until the DDL | Built |
| How is a typed row checked? | Encode it again, and compare with the stored bytes | Not built. A default and a written value would have to be told apart, and the check would lean on the encoder |
| | Each interface lists the cells that it saw, and the checker lists the true ones from the seed | Built. One comparison covers a row, and a consumer in its own process relays it like a raw value |

The stand-in writes a value's length before the value. So each column's values have one encoded size, and a row's size is known without encoding it.

## What failed

I first left out TiDB's count of ids, so that a SQL front could write that key. The pullers then could not tell a new id from a recovered one, and scanned each truncated table and new partition. That was safe, and the checker refused it: 1,032 violations.
The count now commits with each DDL that draws an id. With no such DDL it is a stored key, which a front takes over.
