# A position was taken although an import had undone its change of parts

**Found by** `test/editions`.

**How it showed.** A consumer stored the position that its stream opened with after a change of parts. After the import of an older export it resumed from that, for other keys.

**Cause.** That position has the new division but the old edition, which the export knows, and only earlier divisions were refused.

**Fix.** Any other division is refused.

**Test.** `catalog.TestAPositionOfADivisionThatAnImportUndidIsVoid`.
