# Witnesses outside etcd

Superseded by [one owner](one-owner.md).

## The problem

An etcd that was lost looks new, and one that was put back looks whole. The lead of its Raft index showed only a restore from a snapshot, and only if this release had written that.
Four bugs had this one cause: a create that sent no `Clear`, a restored volume, an earlier release's backup, and a GC hold whose name no export knew.

## The rule

Each catalog has an id. Each puller leaves a testimony of it in its data directory and in PD's etcd, and keeps one in memory. It has the id, the time of the last restore, the revisions at which a subscription and the record of the GC hold were last written, and the holds' names.
Further notes list the copies that the catalog has served, by name and place, each with its epoch, or with when its first consumer of that epoch came, or was last resumed.

| A testimony is of | So |
|---|---|
| This catalog, at a later revision or after a later restore | etcd was restored |
| A catalog that was upgraded, at a later revision, and this one has no id, nor [shows itself to be another](bugs/second-cluster-taken-for-backup.md) | A backup from before the upgrade was restored |
| Another catalog that has served a subscription's copy since this one created, imported or mended it | That subscription alone is mended as after a restore, when it is resumed, or a puller starts while it is not paused. A sink that has kept running is mended once the other has stopped, and a consumer that has read an import of it, when it takes over. Its tombstone vouches for no export |
| Another catalog whose later sink, of any name, has delivered some of a sink's keys to its topic or receiver, and has stopped | That sink is mended |
| A restore of an export's catalog, or an import of it that began a refill, or a mend of that subscription, after the export | `--current` is not believed |
| A subscription that takes only changes, at an earlier position under a later epoch | An import or a mend [goes on from there](bugs/aborted-move-cuts-replay.md) |
| A ceiling on a file sink's markers, from before an import or a restore | [The numbers up to it count as used](bugs/marker-numbers-lost-with-etcd.md) |
| Another catalog of this store | Any copy may have rows, so every first snapshot begins with `Clear` |
| The catalog that an export names | `--old-cluster-gone` releases its last holds too |

A testimony is read before the catalog is, and was itself read from etcd. So an old, lost or torn one can only miss a restore. Revisions are not compared across a restore, which is why one raises a single alarm.

| Rejected | Why |
|---|---|
| Clearing at every first snapshot | It needs no witness. But each new subscription would empty a copy that another system is still serving, and a Kafka sink would read its whole topic |
| The GC hold as the mark | gRPC gives back only the lowest hold of all, and a hold expires |
| PD's etcd alone | By default the catalog is in it, and shares its fate |
| The data directories alone | They may be empty after any restart |
| A consumer's position, or a sink's destination | They speak for one subscription, once it has started under the fallen epoch, and a webhook has neither |
| The latest epoch in place of the revision | It would miss lost takeovers, whose sessions are then given out again |

## What it costs

- A puller reads three small keys every 2 s. It also writes a file and a key of PD's: every 5 s while positions advance, and at most five times a second while subscriptions are being written. The copies take up to 256 more of each, of 1 to 6 KB, which a start, a resume and a takeover read.
- After a move to another etcd, or a restore, first snapshots clear for good. So do those of two clusters on the same store.
- Three false alarms are possible, and each costs one refill. A puller runs against a restored clone of etcd, and the original goes on; a second cluster is given a subscription of the same name, and the first one's consumers have not read past that time when a puller starts or it is resumed; or a cluster of an earlier release is upgraded after another on the same store that had no subscription, or none since it last stored anything.

## What it cannot do

It cannot prove that an export is current, since a testimony may understate. So `import --current` [still refills Kafka and webhook sinks](bugs/wrong-current-import.md). Only [about 16,000 copies](bugs/many-consumers-hide-return.md) are listed. A copy that [two clusters serve at once](bugs/two-clusters-serve-one-copy.md) can freeze. And [every witness can be lost](bugs/etcd-lost-with-every-witness.md).
