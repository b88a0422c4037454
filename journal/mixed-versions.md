# Mixed versions

## The problem

In the upgrade to `c298870`, an earlier puller dropped a new option in silence: `seek --snapshot=rolling` sought with no snapshot, and exited 0. An earlier puller that had been paused served on after the catalog had moved ahead.
And only `Open` checked the protocol, so once legs changed, a reader and a puller of different releases would have misread each other in mid-stream.

## The choice

| Question | Answer | Rejected, by reasoning alone |
|---|---|---|
| How does a client know that it got what it asked for? | It changes nothing through a puller that is older than itself, and asks first. From now on a puller also refuses any field that it does not know | Comparing the reply with the request. By then a seek has happened, and each new option needs a comparison of its own |
| How is a mismatch of legs caught? | Every call names its protocol in a header, and the answer does too (`base/protocol`) | A field in each request, which `c298870` would ignore. A new service name, which gives an old client only "unknown service" |
| Is a mismatch final? | Only if no member speaks the caller's protocol | Always final: an upgrade would stop the sinks and gateway streams of the pullers that are yet to be upgraded. Never final: an old program would wait for ever |
| How does a paused puller learn of a later format? | Its one watch covers the format's record, and every read that it acts on fetches that record in the same transaction. It then exits with the reason | A mark on each record, as before. It reads as damage, and a damaged record was skipped |

Asking first costs one round trip for each create, seek, change, update and import. The code that waited for the last puller of `1092ed5` is gone. Its data still opens, and so does that of `c298870`, from files that those programs wrote.

## The upgrade, measured

Three pullers of `c298870` followed 2,000 changes a second, for a Go consumer, an HTTP consumer and a file sink. Afterwards each one's rows were compared with a fresh read from the start. These are single runs on a busy machine.

| Upgrade | Took | Changes | Missing | Repeated in files | The HTTP consumer's longest pause |
|---|---|---|---|---|---|
| One puller after another | 11.5 s | 164,272 | 0 | 0 | 2.1 s |
| All at once | 0.6 s | 142,921 | 0 | 0 | 1.0 s |

In both, the earlier Go client ended with the reason, and the new one went on from its position.

## What was wrong at first

The layout was refused to other protocols too. In a run in which the slices moved to other pullers, the old client could not learn where they were, and waited on a dead address for as long as it was watched. So the layout is served to anyone.

A new puller still sent legs to an old one, and looked at the header of the answer. But an error has no header. The old puller did not know the request's new fields, took it to start at 0, and its `OUT_OF_RANGE` ended 30 streams
(history seed 31001). The fault then hid, because `Read` became two-way and the old puller waited for the end of the request. So a reader of `9638e84` asked a puller for its protocol before its first leg.
That code is gone, since pullers from that release on check each leg themselves. A rolling upgrade from an earlier one must go through `9638e84`.
