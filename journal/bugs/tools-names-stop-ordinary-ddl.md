# Ordinary DDL of a table with a tool's name stopped a subscription that withholds

**Found by** an independent model-run test of [the new rules](../rules-apply-forwards.md). It was never released.

**How it showed.** A listed `_users_new` beside `users` was truncated, or a listed `_load_new` was altered and truncated, or gh-ost's leftover was renamed to a name that the rules admit. The stream stopped. With only `!` before a pattern, `5f0f7990` did not stop.

**Cause.** A tool's name was listed only for one id, or for the same columns. And a leftover counted as not sent, although its rows had been.

**Fix.** A listed name is listed, whatever it looks like, unless it is a tool's name for a table of which more is withheld. Where new tables are admitted, a leftover is allowed under its original's rules, as a shadow table is, though neither is sent. So it may take an admitted name, or its own back. One that a command finds, and that was not allowed until then, waits. This [leaked](leftover-escapes-narrowing.md), and now [goes by its id](created-leftover-passes-the-list.md).

**What still stopped,** [at the time](stricter-model-finds-tools-names.md). A listed `_cards_new` gets another id while `cards` is withheld: that may be the tool's copy. Naming it with `--add-table` ends this. And a withheld table that takes a leftover's name now stops the stream then, and not at its next rename.

**Wrong guesses.** Stopping when such a name is created, and not when it is truncated, stopped gh-ost in the model. Allowing every leftover would let `CREATE TABLE _users_old LIKE cards` round the list; where new tables are admitted, any name does that anyway.

**Test.** `view.TestOrdinaryDDLOfATableWithAToolsNameStopsNoStream`.
