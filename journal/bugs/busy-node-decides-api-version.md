# A busy node's refusal was taken to mean that the store has no keyspaces

**Found by** a model-run reading of TiKV's source. It was not shown on the programs.

**How it showed.** By reading, under API v2 a keyspace's keys would be accepted for as long as that puller ran, if the first node to answer had a full read pool.

**Cause.** Any reply without the words of a wrong key mode counted as API v1.

**Fix.** `server_is_busy` is no answer. The first attempt discounted every region error, and a reproduction of another bug caught it: a `create` just after a split was refused, since all routes were stale. A node checks the mode before the route, so those errors do answer.

**Test.** `tikv.TestKeyspacesAreRefusedUnderAPIv2Alone`.
