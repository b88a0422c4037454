# After a loss of etcd, successors no longer waited for some pullers' leases

**Found by** the history check, in one of three runs of seed 3 with `--extras all,-tables`.

**How it showed.** Both etcds were lost at 163 s, and the subscriptions were recovered by 178 s. A Go consumer opened at 179.7 s. Its successor subscribed 80 ms later, and had rows at 180.75 s. The first was handed rows for 25 ms more.

**Cause.** A puller's entry among the grantors has `settled`: the revision up to which no takeover need wait for it. A puller that stopped with plain consumers copied that from its memory into its last entry, and its next process kept it.
Two pullers had stopped because they noticed the new etcd. Its log shows them writing 2295 and 2327 while it was at about 30. So nobody would have waited for either during the next 2,000 revisions.
A real etcd has millions, so there the fault could last for months. The machine's load, which was blamed at first, had no part in it. `f4bab5e9` has the same code.

**Fix.** Each write of an entry is made from the one that is stored, and replaces only that. So a late write cannot replace a later process's entry either.
An entry whose `settled` is not below its own revision counts as having settled nothing, which mends most of those that `f4bab5e9` has left.

Reading the protocol again showed two more ways to forget a killed process's leases, which last up to 5 s:

| The order of events | Now |
|---|---|
| Its next process was stopped at once, and revoked the entry | It leaves an entry for 5 s |
| etcd was emptied, so its next process found no entry. The subscription was then imported or created again | The ledger's listing of that address tells the new process. A name that the ledger knows counts as having had consumers |

The second needs the ledger, or the puller's data directory. With all three lost, nothing is left of the former cluster, as in [that known issue](etcd-lost-with-every-witness.md).

**Cost.** One more read of etcd when a puller stops.

**Tests.** Those in `internal/control/lease/registry_test.go`.
