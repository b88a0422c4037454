# Witnesses outside etcd

## The problem

An etcd that was lost looks new, and one that was put back looks whole. The lead of its Raft index showed only a restore from a snapshot, and only if this release had written that.
Four bugs had this one cause: a create that sent no `Clear`, a restored volume, an earlier release's backup, and a GC hold whose name no export knew.

## The rule

Each catalog has an id. Each puller leaves a testimony of it in its data directory and in PD's etcd, and keeps one in memory. It has the id, the time of the last restore, the revision at which a subscription was last written, and the holds' names.

| A testimony is of | So |
|---|---|
| This catalog, at a later revision or after a later restore | etcd was restored |
| A catalog that was upgraded, at a later revision, and this one has no id | A backup from before the upgrade was restored |
| A catalog that has imported this one's export, since this one's last restore | The subscriptions have gone on elsewhere, which counts as a restore |
| A restore of an export's catalog, or an import of it that began a refill, after the export | `--current` is not believed |
| An older catalog of this store | Any copy may have rows, so every first snapshot begins with `Clear` |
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

- A puller reads three small keys every 2 s. While subscriptions are being written, it also writes a file and a key of PD's, at most five times a second.
- After a move to another etcd, or a restore, first snapshots clear for good. So do those of a second cluster on the same store.
- Three false alarms are possible, and each costs one refill. A puller runs against a restored clone of etcd, and the original goes on; an export is imported into a second cluster for other consumers; or two clusters of an earlier release on one store are upgraded in turn.

## What it cannot do

It cannot prove that an export is current, since a testimony may understate. So `import --current` [still refills Kafka and webhook sinks](bugs/wrong-current-import.md). A second return to an etcd, after a first return from it, needs an export. And [every witness can be lost](bugs/etcd-lost-with-every-witness.md).
