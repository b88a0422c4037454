# Zones and followers in the stand-in

To keep snapshots in their zone, a puller must read followers. The stand-in had peers only in its routes: a node knew nothing of a shard that it did not lead.
The rules below come from a reading of TiKV's source, and were not compared with a running TiKV.

## Where a follower's data comes from

| Option | Cost | Verdict |
|---|---|---|
| Send each shard, write and change to all three peers | Three times the shards on every node, and a second path for each kind of update | Not built |
| Ask placement at each stale read | One round trip for each page. The answer carries the shard's client data | Chosen |

Background rows are computed, so a follower lacks only the shard's bounds, its safe timestamp and what clients wrote. The price is that followers refuse while placement is away. That errs on the harsh side.

## The safe timestamp

It is computed, as the data is. Each leader has a round every 20 s on its own phase, and none after it was last heard. The result is held back by:

- the longest lock that a background stream can hold, without looking at rows. Looking would cost 10 ms for each page of a shard of 96 MB, by the price of a row;
- each `transaction` event's locks at the round;
- each client's lock, and each commit since the round that began before it.

Two things are harsher than TiKV. Any change to a shard resets its followers until the next round, where TiKV keeps the timestamp through a change of leader.
At Larkspur's rebalance that is 333 shards a second for 10 s on average, or 0.7% of them. And a lock that is placed after the round, by a transaction that began before it, lowers the timestamp again.
One thing is kinder: a client's lock that was rolled back since the round is forgotten, since placement keeps no time for a rollback.

## Which nodes are in a zone

At first node n was in zone n mod 3. Then no event could name a zone, since events take ranges of nodes, so zones became ranges.
Dealing leaders in turn would then have put twenty neighbouring shards in one zone, which flatters any design that groups ranges by zone. So with zones the leaders are dealt to the zones in turn.

## Rows that compress

`store.realistic_values` draws from 127 words by Zipf's law, with four random digits after every fifth. Gzip shrinks 220 KB of them 2.83 times, and the default values 1.00 times.
The ratio was chosen and not measured on anyone's data. It is off by default, because a design that is judged on it could lean on compression that a user's rows do not allow.
