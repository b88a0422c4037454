# An export that an earlier puller answered in a rolling upgrade could not be imported

**Found by** an independent test of the fixes to backups and upgrades, before they were released.

**How it showed.** Keys were added to a subscription of two parts through a new puller. While their rows were owed, a puller of `9d9df55` answered an export. The import refused the whole file: "it has unscanned keys outside its ranges".

**Cause.** A stored position now spans other parts' keys, to stay short. A new puller cuts it back as it reads it, but an earlier one exports it as it is.

**Fix.** An import cuts it back too. It still refuses keys before a part's first range or after its last, which no puller stores. An earlier puller still refuses such a file, so import it through a new one.

**Test.** `catalog.TestAnExportOfPositionsAsTheyAreStoredImports`.
