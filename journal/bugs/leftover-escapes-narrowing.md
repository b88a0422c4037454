# A leftover table with a timestamp escaped a narrowing, and stopped a stream at its swap

**Found by** an independent model-run test of the fixes of [withholding](../rules-apply-forwards.md). It was never released.

**How it showed.** With `--new-tables '*.*'`, gh-ost left `_users_20270110200000_del`. A change then withheld `users`, or one of its columns, and the leftover was renamed to `users_bak`. All of it was sent. If `users` had rules already, the stream stopped at the swap, as it did for pt-online-schema-change's `__users_old`.

**Cause.** [An earlier fix](tools-names-stop-ordinary-ddl.md) allowed a leftover under the rules of its original, and took for that the first name that the wildcard admits: `users_20270110200000` or `_users`, which never existed.

**Fix.** A leftover is allowed only if its name can stand for just one table. And a command that narrows makes every present leftover wait, since a name does not prove whose rows it has. A timestamp no longer hides which table a leftover has come from, so a narrowing follows that swap as any other. A shadow table such as `__users_new` belongs first to a table that is listed or has rules.

**Cost.** A stream stops, and asks, if a leftover gets an admitted name after a narrowing, or if its name has a timestamp or a second underscore.

**Tests.** `view.TestALeftoverDoesNotEscapeANarrowing` and `TestOrdinaryDDLOfATableWithAToolsNameStopsNoStream`. The model's tools now use these names.
