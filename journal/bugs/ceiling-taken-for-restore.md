# After an import, a former owner's late marker was taken for a backup's

**Found by** two independent model-run tests, of the operator's tools and of the sinks. No release had it.

**How it showed.** A marker's PUT was delayed while its subscription was deleted and imported. A reader deleted the successor's marker of that number, and the PUT landed. The sink withdrew its own markers and went on from the late one, so the reader lacked its rows, or got 610 changes twice. After a seek the sink stopped, and after a true restore it waited for ever.

**Cause.** [An earlier fix](marker-numbers-lost-with-etcd.md) passed the witnesses' ceiling off as the acknowledged number. A chain that ends below that number has been restored, so every import put an intact place [on trial](sink-eats-restore-in-progress.md).

**Fix.** They are two numbers. The ceiling says only how far to fill, [unless acknowledgements were lost](forgotten-acks-hide-restore.md).

**Test.** `files.TestACeilingDoesNotMakeALateMarkerPassForABackups`, and `catalog.TestTheWitnessesKnowTheMarkersNumbersThatEtcdHasLost`, which now wants the acknowledged number left alone.
