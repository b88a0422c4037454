# After a crash and a restore, the numbers of unacknowledged markers were used again

**Found by** an independent model-run test of the sinks.

**How it showed.** A file sink that was behind added two markers within a second, at the default intervals. Its puller was killed, and the folder was restored. The catch-up came under the second number, and a reader who went on lacked 170 of 2,170 rows for good.

**Cause.** [The fill](restore-reuses-marker-numbers.md) allowed for one marker in each `flush-interval` of the second that an acknowledgement waits. A part that is behind flushes sooner, and among many consumers an acknowledgement waits up to 40 s. And if a writer died once its fill had reached the acknowledged number, the next one left the rest.

**Fix.** The fill goes 16 further, which covers both at the default interval. A writer that finds a restore's filler at the chain's end goes on filling.

**Cost.** Fifteen more empty markers after a restore, and as many again for a takeover just after the fill.

**Open.** The margin is no bound. Each of these needs a writer that ends without its last acknowledgement, and a restore before the next one's:

- The backup has every acknowledged marker, so nothing shows the restore.
- Acknowledgements had stalled for more markers than the margin, as with a full etcd.
- The unacknowledged markers followed a fill that was not acknowledged either, as after an import or a seek with a snapshot.

Only the margin was tried. Holding the writer within it would stop file sinks when etcd is full, where [streams are to go on](../../docs/limits.md#writes-to-etcd), and would mend only the second case. Left to try: have the writer itself give the witnesses its ceiling before it uses a number, and fill up to that after any owner that did not end cleanly. Today's ceilings follow the acknowledgements, and every puller rewrites their notes.

**Test.** `files.TestARestoreFillsTheNumbersThatWereYetToBeAcknowledged`. `TestARestoreThatLosesOnlyUnacknowledgedMarkersFillsTheirNumbers` is expected to fail.
