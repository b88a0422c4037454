# A file sink that could not list a folder in 10 s never started again

**Found by** an independent model-run test of the file and PostgreSQL sinks.

**How it showed.** With 12,000 files in a folder and 0.9 s to a request, the part retried for ever.

**Cause.** One timeout covered all the pages of a listing.

**Fix.** Each page has its own, and a sweep lists only its marker's files.

**Test.** `files.TestEachPageOfAListingHasItsOwnTimeout`.
