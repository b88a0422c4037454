# Iceberg's decimals, and a catalog's own URI and location, were not as specified

**Found by** a comparison of the sink with Iceberg's specification. No reader or catalog was seen to fail.

| What | Was | Now |
|---|---|---|
| A decimal in Parquet | 8 or 16 fixed bytes | An integer, or the fewest bytes, in each new field |
| `overrides.uri` | Ignored | Followed on the same host |
| A location that the catalog chooses for a staged table | Kept, so that credentials from the catalog would not reach the files | The commit asks for the files' folder |

A new form of decimals was thought to need a new format of the state, since the last release would misread the files in a rolling upgrade. But that release reloads a table whose field has other `digits` than it expects, so those mark the form.

**Cost** A field that release `5f0f7990` began keeps its form. A table with a new one is reloaded if its sink falls back to that release.

**Tests** `TestNewDecimalsAreStoredAsSpecifiedAndOldOnesAsTheyWere` and `TestATableLiesWhereItsFilesAreAndTheTokenStaysWithItsHost`.
