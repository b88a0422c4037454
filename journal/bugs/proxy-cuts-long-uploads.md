# A file that a proxy would not pass was sent again for ever

**Found by** a model's reading of the sinks' retries, after the same fault in the webhook sink.

**How it showed** In a test, a bucket that fails large uploads as if it were down got the same file for a simulated day.

**Cause** A reset or a 5xx counted as an outage, in which a file is sent again in place. Only a timeout or a 413 made files smaller.

**Fix** Before each new try the writer reads the place's name. After four failures that each followed a good read, the size is blamed. It is both cut and capped: without the cap, files grow back within one large marker and fail it again. A bucket that fails only writes for a while thus costs the marker's files, and leaves later ones smaller until the part starts again.

**Test** `TestAFileThatFailsWhileItsBucketIsUpIsTriedSmaller`.
