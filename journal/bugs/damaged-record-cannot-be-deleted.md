# The command could not delete a damaged subscription

**Found by** an independent model-run test of the fixes to the clients.

**How it showed.** `export` said to delete the subscription, and `subscription delete` failed with the same advice. A delete over HTTP worked.

**Cause.** Two fixes collided. The Go client [names an epoch](late-seek-skips-changes.md) in every delete, and checking it read the record before [the code for damaged ones](damaged-record-blocks-backups.md) was reached. That code's test called the catalog directly.

**Fix.** A delete goes on if the record cannot be read. Should it be readable again by the time of the write, its epoch is still compared.

**Test.** `test.TestTheCommandDeletesADamagedSubscription`.
