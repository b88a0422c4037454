# A consumer that takes over during the scan that a DDL or an import brings outdates every export

**Found by** the history check, in the second run of seed 9158.

**How it shows.** After a restore of etcd, a subscription to tables that nobody had changed is held, and then sends all its rows again. No copy is wrong.

**Cause.** The catalog takes a new consumer's first acknowledgement for a restored copy if it owes rows that the stored one did not. A DDL brings such rows too, and writes nothing to the catalog.

**Open.** Excusing every table's keys at a later timestamp would be one line. But a copy that was restored to a later position of an abandoned history looks the same, and an earlier export would then vouch for rows that it lacks.
A position would have to record from when it owes each table.
