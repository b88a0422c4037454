# A sink that was given the mode `long` wrapped its keys once it was moved

**Found by** a model's reading of [an earlier fix](former-debezium-schema-is-refused.md).

**How it showed.** With the same parameters and no new rows, new topics would delete the key -1, where readers had 18446744073709551615.

**Cause.** Only the former topics showed that the digits are to stay.

**Fix.** A move that brings no rows is refused if it would begin to wrap. The error says to move without the mode, and add it again. A move with a snapshot still wraps, and its topics are right by themselves.

**Cost.** One more `update`.

**Test.** `tables.TestAMoveWithNoRowsKeepsTheDigitsThatReadersHave`, which carries out the remedy.
