# A model of two clusters and real restores

## The problem

Five open bugs left a wrong copy after a restore of etcd, or a move between clusters. [The model of changes in place](editions-model.md) passed through all of them.
It had one catalog and one subscription. Its "restore" wrote old records into a live etcd, and then told the catalog that it had been restored, which is the very thing that the catalog had to find out.
The history check never lost etcd. So nothing could have judged [the design that replaced the witnesses](one-owner.md).

## The model

`TestTwoClustersLeaveNoWrongCopy` was written before that design, and apart from it. Three pullers in two clusters run the real catalog, administration and `Open`, on two or three real etcds.

| | What happens |
|---|---|
| Etcds | A cluster's, PD's or all get an old volume or a blank one, so revisions go back too. The pullers are down meanwhile, or run on. One cluster may get the other's backup |
| Pullers | Are killed or stopped, and start with a kept, old or empty data directory. One crashes just before or after any write of a request, or freezes there for up to 30 other steps |
| The operator | Sends any command to either cluster, with or without `--claim`, and imports any export anywhere |
| Readers | Consumers that do or do not keep positions, and are restored from backups. Or two sinks and two topics or receivers. Each cluster has its own, which write to the same copies |

**It expects nothing of a command.** A model that predicted the outcome of each would have been a second catalog, with the same mistakes. It judges three things:

1. At each watermark, the copies have the store's rows of the keys that the serving catalog says it follows. One copy applies events as they come, and one goes by versions.
2. A request with no `--claim` stops nothing that another cluster is running.
3. Every 40 steps an operator wants one subscription to run, and does what each refusal says. Ten remedies must bring a watermark.

So any step can be left out of a history. `-reduce` does that, and took most failures from 400 steps to under 30 lines.
A seed repeats, since the model makes every heartbeat and every update of a cache itself. `-repeats` checks that by playing each twice.
At first pullers also watched and beat in real time, and a failure could come in one run of many. `TestPullersThatRaceWithCallsLeaveNoWrongCopy` still does that.

## On `9638e84`

108 of the first 200 seeds failed, and 30 with the second cluster taken out. Both runs were stopped with some seeds unfinished, which is why a history now has a time limit.
Thirteen failures among the first 24 seeds were reduced, and played again with 2.5 s between steps, so that the witnesses had heard everything. Eleven still failed.

| Seeds | What is left of them | Bug |
|---|---|---|
| 0, 8, 12, 14, 16, 20 | Two clusters create one name, and both consumers read | [two-clusters-serve-one-copy](bugs/two-clusters-serve-one-copy.md) |
| 9, 11, 21 | A sink is imported while the first cluster runs it. That one gives watermarks after the other's clear | The same |
| 1 | The same, for a sink that takes only changes. Its rows lose to the other's epoch | [changes-only-rival-loses-changes](bugs/changes-only-rival-loses-changes.md) |
| 4 | Every etcd is lost before a witness has heard, and a new first snapshot clears nothing | [etcd-lost-with-every-witness](bugs/etcd-lost-with-every-witness.md) |

These seeds are of the model in `2bfdc723`.

## On the ledger

| Found | Kind |
|---|---|
| After everything was lost, a first snapshot had `Clear` and no `Reassigned`, so a part's own copy kept other parts' keys | Wrong copy |
| After PD's etcd was lost, a claim was served at once while the former owner still streamed. The list of running pullers had gone too | Wrong copy |
| Under a running puller, a restore younger than the last heartbeat went unnoticed, and acknowledgements then spun for ever. So did a loss, once the revision had caught up | Stop |
| A sink can be held for the keys of one that a restored cluster has since deleted. Its status says to remove them from that one. `resume --claim` frees it, as the manual says, but the status does not | [A status](bugs/sink-held-for-a-deleted-one.md) |
| After PD's etcd went back, a puller served before the one that could tell had looked | [Wrong copy](bugs/puller-serves-before-its-witness.md) |
| A mirror of the ledger kept writes that a restore had undone | [Stop](bugs/subscription-waits-for-ever.md) |
| A sink took keys from one that had just lost its name to a third, and did not wait for it to stop | Wrong copy |
| Two moves of one sink at once made the puller panic. `9638e84` has that too | Crash |

The model leaves out two cases in which it failed, which are the [stated limit](../docs/backups.md#restoring-etcd). For the same reason it lets no time pass after a restore of PD until every puller runs.

- PD's etcd went back, every data directory was lost, and only a cluster's own etcd had seen more.
- A backup of PD's etcd was restored after PD and every data directory had been lost together.

## Each rule switched off

`-mutants` compiles the catalog with one statement put at the start of one function, through `go test -overlay`, so the product has no switches.

On `ebd5bf40` it caught the first 14, and the last has since got a history of its own. Seeds ran from 0, twelve at a time, until one failed. Each seed below passes with the rule on.

| Rule | Seed | What fails |
|---|---|---|
| Another cluster's name needs a claim | 0 | A request with no claim stops a subscription |
| Another cluster's keys need a claim | 27 | The same |
| Only the owner serves | 3 | A copy lacks a row |
| A new owner waits for the former | 8 | The same |
| A backward acknowledgement gets a stamp | 12 | The same |
| Only equal stamps prove a record current | 8 | The same |
| Changes are replayed from where later stamps began | 20 | The same |
| A restored catalog is another | 11 | The same |
| A puller lets its peers look before it believes the ledger | 11 | The same, and also if `callRoll` is given no patience |
| Each key at a place has one writer | 9 | The same |
| Any two URLs may lead to one receiver | 141 | The same |
| Another sink's writes outdate a record | 9 | The same |
| The data directory shows that the ledger went back | 25 | A copy has a stale row |
| A first snapshot clears | 37 | The same |
| No stamp proves anything after the ledger went back | None of 1,884; then 2 of that history | A copy keeps a key that is not followed |

The last rule is needed, and random histories could not reach its case. They always keep a data directory that has seen everything, and the roll call waits for it, so it puts the true stamp back.
The rule is for a directory that is later than PD's backup and earlier than the last change. That puts back a stamp which an outdated export matches. `rollBackPastTheWitness` plays just that.

In seed 11 one cluster gets the other's backup. So it shows the roll call's guard against a clone, and not its wait after a restore of PD. The 16 seeds of an ordinary run include those of nine rules.

Three needed more than chance gave at first:

- **A restored catalog is another.** Stamps alone keep copies right through a plain restore. The rule shows only when a backup runs beside its original, so that became a fault.
- **A backward acknowledgement gets a stamp,** and **changes are replayed from where later stamps began.** Each needs an export, a step back, a short read and an import, with no catching up in between. `detour` now does those in a row.
  Both had seemed to be caught, by one seed that failed for a reason of its own. So read what a mutant fails of.

## What it leaves out

Folders and tables, whose receipts the history check judges. Garbage collection, bulk writes, and partitions. Leases are instant, so it cannot show a consumer that outlives its lease.
A subscription that takes only changes is not owed those that it had delivered before some clear.
