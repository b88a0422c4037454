# Batches never grew again at a receiver whose every answer was slow

**Found by** a model's reading of `Pace`. It was shown by a unit test only.

**How it showed.** With answers after 8 s of 10, each timeout cut the size to a quarter for good, down to one row for each request.

**Cause.** A piece grew only if it took under three quarters of its deadline, however little of that was due to its size.

**Fix.** The aim is halfway between the quickest piece since the last timeout and the deadline, if that is more. A webhook's requests without rows no longer count, since a receiver may answer those at once.

**Cost.** A destination whose quickest piece takes over half of the deadline runs closer to it.

**Test.** `destination.TestPiecesGrowAgainWhenTheRoundTripIsMostOfTheTimeout`.
