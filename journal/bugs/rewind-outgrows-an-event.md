# A `Rewind` of very many ranges is too large for a client

**Found by** a model's reading of the sequencer, and shown by a unit test.

**How it showed.** A subscription of 200,000 ranges among the tables had its rows taken back in one event of over 4 MiB, which a client of gRPC refuses by default.

**Cause.** Every other event of ranges is cut to size, and this one was not.

**Fix.** It is cut likewise.

**Test.** `pipeline.TestRowsOfVeryManyRangesAreTakenBackInEventsThatFit`.
