# `verify` of idle files found their history gone

**Found by** an independent model-run test of the core.

**How it showed.** With an `idle-interval` over the GC lifetime, a healthy sink could not be verified.

**Cause.** The store was read as of the last marker. An idle sink acknowledges later watermarks without one, and the hold follows those.

**Fix.** If the copy has the receipt of the last acknowledgement, nothing has changed since its marker, and the store is read as of that acknowledgement. Asking for a fresh marker would have needed a new message to each part.

**Cost.** One more read of etcd.

**Test.** `test/sinks.TestVerifyReadsIdleFilesAsOfWhatIsAcknowledged`.
