# Keys could still be sent after their removal had returned

**Found by** a model's reading of the code. A test of the admin service then showed that the request waited for nobody.

**How it showed.** A puller that had yet to hear of `change --remove-prefix` could go on sending those keys, for up to a minute if it was cut off. No copy stayed wrong, since the `Clear` follows. But an operator who takes keys away from a consumer could not tell when that had happened.

**Cause.** The wait for every puller covered removed tables, and not removed keys.

**Fix.** It covers both.

**Cost.** Beside a silent puller a removal is stored, and fails with `UNAVAILABLE` until a repeat succeeds, for up to a minute.

**Test.** `admin.TestARemovalOfKeysWaitsForEveryPuller`.
