# A proxy's brief 404 made the S3 sink remove a good marker

**Found by** an independent model-run reading of the file sink, and then shown with a puller, MinIO and a reverse proxy between them.

**How it showed.** The proxy answered two reads with its own 404, as one does that has no route for a moment. The sink had just stored marker 4, and a reader had loaded it.
The sink removed that marker, and wrote another of the same number with more rows. The reader never got 89 of 618 rows.

**Cause.** The S3 client reports any 404 for an object as `NoSuchKey`, whoever sent it. The marker's predecessor and its intent both seemed to be gone, which is how a restore looks.
Every other judgement of what is missing, such as that of a place's name or owner, rested on the same answer.

**Fix.** A 404 counts only if it has S3's error document or its request id. Any other is an outage, and is retried like a 502.

**Cost.** A proxy that replaces the bucket's own 404s, and drops their headers too, no longer works.

**Test.** `files.TestOnlyTheBucketCanSayThatAFileIsMissing`.
