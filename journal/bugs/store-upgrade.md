# A graceful restart of the storage nodes takes lag past 5 s

**Found by** an independent model-run test with the lab.

**How it showed.** Eighteen of 30 nodes restart one by one, while leaders keep moving and a newcomer scans. On 8 cores, `9d9df55` had a standing lag p99 of **7.3 s** in one run, where `c298870` beside it had 4.8 s. No row was wrong.

**Cause.** This store answers "busy" instead of queueing, and has three slots a node. A node that returns takes 1,200 leaders back, which is 1.7 s of its work.
Three slots and three pullers' windows send it more than it can take, and each refusal closed its slot or its place in the window for a second. One closed place also blocks a window that has lost its leave, and the leave comes only with a grant.
A trace of every task showed all six closed together: the node served nothing for a second while a thousand shards waited.

**Fix.** A refused place in a window opens again after 50 ms if more than eight registrations wait. Slots stay closed as before, so bulk work still bears the refusal.

**What failed.** Opening it after 50 ms in any case raised the lag of plain leader changes from 1.4 to 3.8 s. A lone registration then went to the window again and again, was refused by a node full of pages, and never waited for a slot, so no page gave way.
We also suspected [second registrations](../missed-rounds.md), of which there are too few to matter.

| Build | Seed | Cores, of a busy machine | Lag p99 |
|---|---|---|---|
| `5c3105f` | 5120 | 5 | **9.7 s** |
| The same, traced, and cut to four restarts | 5120 | 10 | 4.3 s |
| A window always opens after 50 ms, traced | 5120 | 7 | **5.2 s** |
| The fix, traced | 5120 | 8 | 3.1 s |
| `5f21839` | 71, 72 | 7 | 4.0 and 3.1 s |
| `def7ed4` | 5120 | 8 | 3.0 s |

`cases/busy-store.yaml` still passes, with 2.4 rejections a second for one shard where 5 are allowed. Of ten seeds of the overload campaign nine passed, and in the tenth a newcomer was 1.9 s late, [as some were before](../campaigns.md#the-last-round).

**Tests.** `slots.TestRegistrationsGoOnSoonAfterEveryPlaceWasRefused`, `slots.TestAfterARefusalASingleRegistrationWaitsForASlot` and `scenarios/cases/store-upgrade.yaml`.
