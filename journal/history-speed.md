# History at the store's speed

A lost backlog came back at 5,000 to 10,000 shards a second, with one gRPC stream for each shard. Reads now keep their connections, and go in runs on one slot.
In [history-larkspur.yaml](scenarios/history-larkspur.yaml), 500,000 shards with a debt of 60 s are read in about 11 s.
