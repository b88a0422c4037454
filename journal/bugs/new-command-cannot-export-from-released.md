# The new command could not take the export that precedes the upgrade

**Found by** an independent test of the fixes to backups and upgrades, before they were released.

**How it showed.** A puller of `9d9df55` refused it: "this puller does not know field 1 ... upgrade the pullers, or leave that option out". There was no such option.

**Cause.** The command always asked for pages. `import` likewise always sent `old_cluster_gone`, even when it was false.

**Fix.** If pages are refused, the command asks for the whole. `import` sends that field only if it is true. The file names this release's fields, so it takes this release's command to import it, also into an earlier puller.

**Test.** `cli.TestAnEarlierPullerExportsAndImports`.
