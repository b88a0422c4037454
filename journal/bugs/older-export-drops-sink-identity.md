# An earlier release's `export` dropped fields in silence

**Found by** an independent model-run test of the streams.

**How it showed.** The `fairfeed` of `c298870` saved an export with no `sink_identity`. After its import, 81 of 100 keys were in two partitions of a topic that had grown.

**Cause.** The command writes JSON from its own schema, and so leaves out the fields that it does not know.

**Fix.** Refusing earlier programs was built first, and taken out. They send nothing with that call that tells them from any other Go program, and the first to be refused was the history check. In `9638e84` a caller that did not name the present protocol got the newer fields twice, the second time packed behind `created_digest`, which every program since `c298870` keeps. An import still unpacks them, but exports are no longer packed. One that lacks its epoch is refused, with a remedy.

It came back when exports gained the former names of hidden columns, which the command of `f4bab5e9` dropped. Now each of fairfeed's programs names the format of exports that it knows, and one that names an earlier format, or only a protocol, is refused.

At first that refused every export over HTTP too, since the JSON API named only its protocol. `TestJSONCalls` showed it.

**Cost.** Backup jobs fail from the upgrade until their command is replaced.

**Retired** for the commands up to `c298870`, which name nothing and are no longer supported. To refuse them would be to refuse every plain gRPC client. Their files are refused at import.

**Test.** `protocol.TestAnExportIsRefusedToAProgramThatWouldDropSomeOfIt`, `catalog.TestAnExportThatAnEarlierProgramSavesImportsWhole` and `TestBadImportChangesNothing`.
