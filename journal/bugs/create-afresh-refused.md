# The manual's remedy for an export that is too old was refused for folders and tables

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The manual said to create such a subscription afresh, "which clears its copy". A file or PostgreSQL sink refused that. The import's own hint was to try a later time.

**Cause.** A folder or a table belongs to one subscription, and nothing can tell a new one from a stranger that would destroy it. The refusal is right, and the manual had left it out.

**Fix.** The manual says to empty the place first, and the import's hint names its own remedies.

**Test.** `cli.TestAnImportThatIsTooOldIsGivenItsOwnRemedy`.
