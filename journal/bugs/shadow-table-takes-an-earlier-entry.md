# A shadow table lost its original's inherited rules to an earlier table of its name

**Found by** [the allow-list's model](../allow-list.md), at history 1,308,757.

**How it shows.** `shop.a` has got another table's rows, and so that table's list of columns. An earlier `_a_new` has left an entry in the list. An online schema change of `a` then swaps the names of a withheld and a sent column, and no stream stops.

**Cause.** A tool's table took its original's terms only if the list had no entry under its own name.

**Fix.** It has both, unless a rule spells its name. The first fix spared tables that are sent, and history 2,016,860 then stopped at a leftover table.

**Test.** `view.TestHistoriesThatOnceLeaked`.
