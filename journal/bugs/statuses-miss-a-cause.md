# A status can miss a cause, or name its neighbour

**Found by** independent model-run tests and the lab's campaigns. No row is wrong in any of these, and the lag that is shown is true.

| What a status says | Why | What would mend it |
|---|---|---|
| A hung Go consumer is not `stalled` once a puller has restarted, until its other legs' buffers fill. Its stream is said to wait for some pullers | Its merge is held up, so it replaces no leg. A part that lacks a leg cannot acknowledge through no fault of its own, and is [not blamed](etcd-outage-blames-consumer.md). `ConsumerLags` goes by the position, and fires | The client could tell of its consumer with each renewal of its lease, which changes the protocol |
| A node that is itself slow is taken for a short path to it | Both show as [a delay that grows](false-statuses-under-overload.md) | A figure from the node itself |
| `list` and the metrics miss an import for a moment after a puller's start | [They do not wait](wait-returns-during-restore.md#after-a-restart) for the definitions, as `describe` does | Every puller would have to read back to the oldest position |

None of the three remedies was built. Counting the legs that remain was rejected on paper: it would blame a healthy consumer whenever a puller refused its leg.

**Test.** `client.TestAHungConsumersStreamReplacesALegThatItLoses` is expected to fail. The other two have no test.
