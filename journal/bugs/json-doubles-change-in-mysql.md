# MySQL changed the last bit of doubles inside JSON

**Found by** an independent model-run test of the replicas.

**How it showed.** 121.69707773411375 became 121.69707773411376 under a watermark, and a repair wrote the same again.

**Cause.** Documents went as text, and MySQL's parser of JSON rounds twice if a number has many digits or a large exponent.

**Fix.** A document with such a double is written with `JSON_ARRAY` and `JSON_OBJECT`, since the parser of SQL is exact. `JSON_REPLACE` on the text was passed over: each double would repeat its whole path.

**Cost.** Every document for MySQL is scanned once more, and those with such doubles make longer statements. Not measured.

**Test.** `test/tables.TestReplicas`, "json-doubles".
