# A table's shard that was lost while no puller ran went unnoticed

**Found by** reading what a puller does while it takes many seconds to load a million definitions. A test with whole processes then showed it.

**How it showed.** An unsafe recovery replaced a shard of a followed table while all pullers were down. After their restart the subscription went on, though the store had lost its rows. A subscription to raw keys failed, as it should.

**Cause.** A puller knows no table's keys until it has read the definitions, and its first exchange with the record of split shards comes before that. So it cut the record down to no keys, and nothing showed any more that the shard had been past version 1.
For the same reason it told the coordinator that it was ready to own any slice of tables, since it saw no subscribed key there.

**Fix.** Until the definitions are read, the subscribed keys count as unknown for both.

**Test.** `tables.TestATablesShardThatIsLostWhileNoPullerRunsFailsItsSubscription`.
