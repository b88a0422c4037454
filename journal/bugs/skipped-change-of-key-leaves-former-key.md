# A skipped change of key left the former key in copies for good

**Found by** a model's reading of [an earlier fix](refused-update-deletes-row.md).

**How it showed.** An update changed a key that is not clustered, and was refused and skipped. The row's later update or delete named only the new key, so readers kept the former.

**Cause.** Previous rows come from the store, which does not know what was skipped.

**Fix.** The register remembers the former key, and the row's next change takes it for its previous one. It is forgotten if another row takes that key first.
Deleting it at once is simpler, but sends half a change. That is done only for a clustered key, whose other changes are split anyway, and past 32 KiB of such keys in a table.

**Cost.** One record in the register for each such skip.

**Test.** `kafka.TestTheFormerKeyOfASkippedUpdateGoesAtItsRowsNextChange`.
