# A webhook's good rows were refused as a receiver that answered 400 to everything recovered

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A receiver answered 400 to every request for one second, ten times. About 20 rows of 830 became dead letters, and never arrived.

**Cause.** A row was blamed if it failed and an empty batch then passed. A recovery between the two looks the same.

**Fix.** The pair is sent twice, and must end that way both times. The row's second failure then lies between two requests that passed. The same goes for a 413, which lowers the size of batches for good, and for leaving out a previous value.
A receiver that answers 400 at random can still pass for one that refuses a row, since that answer is all that the sink has to go by.
The first version wanted the four requests back to back, [which a limit on rate never allowed](rate-limited-receiver-never-refuses.md).

**Cost.** Finding a refused row takes twice the requests.

**Test.** `webhook.TestNoRowIsBlamedWhenAReceiverRecoversOrBreaksAgain`.
