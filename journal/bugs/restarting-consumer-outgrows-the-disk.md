# A consumer that keeps restarting, and owes far more than the disk holds, never catches up

**Found by** the history check, with `--seed 7222 --extras all --heavy-bytes 262144`.

**How it showed.** The pullers have 16 MiB of disk, one key takes values of up to 256 KiB, and the consumer crashes after about 12 s of changes. Played again, it still breaks `delivered`. No row is wrong, and the consumer does get watermarks: they gained 55 s in 200 s.

**Cause.** TiKV sends a shard's history in key order and up to the present. A consumer that forgets all above its watermark can use only what has been sorted by time, which is as much as the disk holds. Each such piece costs a read of the whole debt. In that run a piece was 1 to 8 s of changes, and its read took 3 to 6 s. Whenever a piece is shorter than its read, the debt grows, and the next read is longer.

**Open.** We traced the run, and changed nothing, since no order of work mends that arithmetic:

- Key order reads the debt once, but a restart loses all of it. The leg already falls back on it, for a consumer that may stay up.
- Positions with progress by range were [built and dropped](../catch-up.md#the-options): a consumer that forgets, as it may, then loses rows.
- Reading the store as of a series of timestamps would coalesce changes.
- The other slices spend the consumer's short life once the stream has stood still for 3 s, and so do the tries in key order. By the trace, saving those lives would about double the gain, which is still too little.

The remedies are a larger `--disk-limit`, a consumer that stays up, or a seek with a rolling snapshot.

**Test.** `leg.TestAConsumerThatKeepsCrashingCatchesUpWithHardlyAnyDisk`, which is expected to fail.
