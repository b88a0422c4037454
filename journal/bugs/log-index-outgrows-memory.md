# While a consumer was away, the log's index grew past the memory limit

**Found by** an independent model-run test of the core.

**How it showed.** With keys of 4 KB a puller passed 128 MiB within a minute. With 400 tiny changes a second it grew by 2 MiB a minute, for as long as the disk had room.

**Cause.** The log counted only the rows that it had in memory. A block on disk still has a header, a stamp and the first key of each chunk there, and a quiet store makes a hundred nearly empty blocks a second.

**Fix.** All of that counts against the log's share. Rows move to disk sooner to make room, and once the index has half of the share, the oldest blocks fall off. A consumer that has been away for longer reads from the store, as after a full disk.

The cost is history on disk: by arithmetic about two hours at the default limit, where a quiet store's could go back for days. Writing the index to disk too would keep that, but is a new way of reading for every cursor.

**Test.** `changelog.TestTheIndexOfWhatIsOnDiskStaysWithinTheMemory`.
