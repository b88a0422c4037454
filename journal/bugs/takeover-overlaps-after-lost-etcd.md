# Just after a loss of etcd, a consumer overlapped with its successor

**Found by** the history check, in one of three runs of seed 3 with `--extras all,-tables`, at a load of 170 on 32 cores.

**How it showed.** Both etcds were lost at 163 s, and the subscriptions were recovered by 178 s. A Go consumer that read through a puller opened at 179.7 s. Its successor subscribed 80 ms later, and had rows at 180.75 s. The first was handed rows 0.7 ms after that, and was cut off at 180.86 s. Nothing was deleted, so it is not [the other overlap](delete-revives-displaced-consumer.md).

**Open.** It is not traced, and has no expected failure. It is not known whether `f4bab5e9` has it. Look first at whether the successor's wait counted every puller that had just restarted, and at whether the first consumer's lease was granted yet when they were asked.
