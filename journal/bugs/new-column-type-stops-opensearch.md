# A column that needs another mapping stops an OpenSearch sink

**Found by** an independent model-run test of the archives. The manual has always said so, but it is a stop on ordinary SQL.

**How it shows.** After `MODIFY zip VARCHAR`, or `DROP zip` and `ADD zip` in another type, the sink stops until its index is deleted. Nothing is lost: a mirror is filled again, and [an archive's rows have gone aside](mapping-remedy-deletes-archive.md).

**Cause.** OpenSearch cannot change a field's type, and the old one would cut values or refuse them.

**Open.** Both ways round it were weighed, and neither was built.

| Way | Why not |
|---|---|
| Delete the index and make it again | It takes the operator's settings and aliases, and searches find nothing until the reload ends |
| Fill a new index, and give it the old one's name as an alias | Readers would see no dip, but the sink would have to copy settings and aliases, and own a second kind of name |

**Test.** `TestOpenSearch/remapped` and `/readded` expect the stop, and then follow its remedy.
