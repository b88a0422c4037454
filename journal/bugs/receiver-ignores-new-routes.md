# A webhook's receiver ignored new routes

**Found by** `TestEverySinkConforms/ordered/crowds`, which failed twice on starved cores: "a row of ordered_crowds.a comes while no table has its id, name and columns". Sixteen repeats passed, so the cause came from reading. The second failure was at the step with two routes and a rescan, and the test below gives the same message every time.

**How it showed.** After `update --route`, rows came under the new name while the receiver still had the old one.

**Cause.** A receiver ignores a `schema` unless its epoch and timestamp are above the last. An update of the URI kept the epoch, and a list has the timestamp of the acknowledged position. So the new list was void whenever that had not moved since the last schema.

**Wrong guesses.** That the sequencer had let a row pass a DDL, and that a new owner dated a DDL by a stale position.

**Fix.** Other routes for a webhook are stored by a change in place, which takes a new epoch in the same write. Two writes would leave a moment at which one set of routes had the other's epoch. Having receivers compare sessions too would have mended none that is already written.

**Cost.** One update cannot change both a webhook's routes and its `receiver`. A webhook that is removed, and set again with other routes, was thought to keep its epoch. It does not, since that counts as a move, and the test plays it too.

**Test.** `test/tables.TestAReceiverHearsOfRoutesThoughThePositionStandsStill`.
