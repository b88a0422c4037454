# A marker left out an archived table's last name

**Found by** an independent model-run test of what the manual admits.

**How it showed.** After a swap and a drop within one flush, the old table's rows were mixed into the new one's.

**Cause.** The marker summed up both DDLs, and stored only `dropped`.

**Fix.** In an archive, a removal shares no marker with an earlier definition.

**Cost.** One more marker.

**Test.** `TestReadersLoseNoRowOrValueOfAnArchive`.
