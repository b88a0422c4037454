# A function in one table's default could change another sink's rows

**Found by** a model's reading of the PostgreSQL sink.

**How it showed.** A default that called a function with a `DELETE` emptied another table of raw keys, which kept its watermark.

**Cause.** The guard let any sink's session pass outside a trigger, and such a function runs in none.

**Fix.** Each transaction says which table it writes, and the guard lets it pass only there.

**Cost.** The trigger is replaced once. A function that writes its own table still passes.

**Test.** `test/postgres.TestAFunctionInADefaultCannotChangeAnotherSinksRows`.
