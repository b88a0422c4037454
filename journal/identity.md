# Who is who

**The problem.** A snapshot [took rows from another store's node](bugs/another-stores-node.md), which had been given a dead node's address. Nothing else checked who answered either:
not pullers, not clients, and not the calls to etcd, even inside PD. And client-go ends the process when PD says `mismatch cluster id`.

## The store and etcd

TiKV and PD check the cluster id that a request names, so that is all they need. etcd's requests cannot name one.

| Option for etcd | Why not |
|---|---|
| Check each answer's header | A write has happened by then |
| Check every member once a second, as the test of the majority does | It leaves that second open |
| Pin etcd's own cluster id | It comes from the peers' URLs and a token. So two that were set up alike share it, and a restore can change it |
| **Ask on a second connection, before the first is used** | Chosen. It costs a connection and a call for each connect |

PD's own calls are not vetted so, since they name the cluster, and two more round trips would halve the delay that its two-second limit can bear.

## Pullers and clients

The catalog's id tells two clusters on one store apart. But it changes when etcd is lost, and a gateway must outlive that.
By address alone, "my cluster was rebuilt here" and "another cluster has come here" look the same. So a cluster also has a lineage, which etcd's backups and the data directories carry.
A client moves to another catalog only within its lineage, and only after a round in which none of its own pullers answered.

The check comes before that of tokens. Otherwise a stranger's `UNAUTHENTICATED` would end a stream for good.
A program that names no cluster is served, and believed, so an upgrade from `9638e84` can roll.

What is left: a client that has never had an answer believes the first. A second cluster that is started from a copy of etcd, or on one of the first's data directories, shares its lineage.

## Members

The client's `AutoSyncInterval` replaces the given endpoints with the advertised ones. That breaks an etcd behind a proxy, and one that advertises `localhost`. So the given ones stay, and the listed ones are added.
The first version added all of them, and went round the proxy with which the sinks' tests cut a host off. Now, if no given endpoint is a member's, only members that join later are added.

These options were weighed by reasoning, and only the chosen ones were built.
