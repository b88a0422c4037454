# A roll call before a puller believes the ledger

## The problem

Only the pullers' data directories show that [the ledger](one-owner.md) went back, and each puller asked only its own. One with an empty disk, or one that had missed the last claim,
[served a restored catalog](bugs/puller-serves-before-its-witness.md) a second before its peer would have stopped it. [The model](ownership-model.md) found both.

## The rule

Any restore restarts etcd, which raises its leader's term. So a puller calls the roll when it starts, and when the term of either etcd changes. The others answer with a heartbeat at their next look, within a second.
The ledger records the term in which a roll call last ended.

| The ledger was checked in this term | A listed puller is silent | The wait |
|---|---|---|
| Yes | No | None |
| Yes | Yes | 3 s. A snapshot's restore can give the same term again, and a clone of the catalog changes none |
| No | No | 3 s, for pullers that joined after the backup |
| No | Yes | 75 s if this puller has an empty disk or was away for that long, and otherwise 3 s |

Only takeovers wait, and within the request, unless the puller was away and the term is unchecked. Then no stream was running there, and none is served. A subscription that was created since does not wait.
Creates, seeks, changes and imports wait while a puller that has just started awaits one of its own catalog, since it may be on [a clone](bugs/fresh-clone-stops-its-original.md).

At first every puller that had just started waited the 75 s. A scenario then stopped all streams for that long: two pullers restarted, and the third stopped while PD was down.

A puller with no recent memory now also [awaits those that had stopped](bugs/empty-puller-serves-restored-pd.md), and one with an empty disk awaits any witness.

## Options

| Option | Why not |
|---|---|
| Wait until every listed puller has beaten or its listing has lapsed | In a backup that is over 75 s old, every listing has lapsed already. The time must count from the roll call |
| Always wait 75 s from then | A lone puller that crashes and comes back under another name would stop its consumers for 75 s |
| Stop running streams after an election | A zone that takes PD's leader and a puller with it would stop all streams |
| Serve a stamp only once every puller has stored it | Each change would wait a second, and 75 s beside a dead puller. It does nothing for an empty disk |
| Refill whenever nobody can vouch for the term | A power cut would empty every copy of a cluster that has no lasting disks |

None of those was built.

## What it does not cover

No wait covers a puller that stays away, since nothing tells it from one that is lost. Its return has the copies refilled.
