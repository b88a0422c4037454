# `--where` chose other rows than SQL on Ł, ø and ї

**Found by** an independent model-run test of earlier suspects.

**How it showed.** `name = 'Soren'` let `Søren` out under `utf8mb4_unicode_ci`.

**Cause.** One library's table stood for versions 4.0 and 9.0 of the Unicode Collation Algorithm.

**Fix.** Each collation has its own weights, which `go test ./test/tables -run EveryCharacter -write-weights` computes with MySQL's `WEIGHT_STRING`. Refusing these collations would have been smaller, but many schemas have no other. No TiDB was there to compare with.

**Cost.** 59 KB in the program.

**Test.** `tables.TestEveryCharacterWeighsAsInMySQL` and `tables.TestConditionsPickTheRowsThatMySQLDoes`.
