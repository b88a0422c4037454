# Tables that are held back

A wildcard accepts names that nobody has seen. Beside a rule for one table, such a name may be that table's new one, or its shadow table's. The store records a rename, but not where `INSERT … SELECT` got its rows.

| Option | Outcome |
|---|---|
| Give a look-alike its original's rules | [Built first](lineage.md#copies). Each wrong guess made a table that was there but wrong, or stopped the stream at a rule that did not suit |
| Refuse a restriction beside a wildcard, unless a rule says what holds for the others | Not built. It refuses both examples of the released manual. And the answer that everybody would give, "the others come whole", sends the shadow table again |
| Hold back every new table | Not built. It alone needs no look at columns. But after one `--remove-table`, or an upgrade of `billing`, a replica would get no new table again |
| Stop the stream at a look-alike | Not built. Every online schema change would stop it |
| Have the stream add a `!` rule for the new name | Not built. Readers would write the spec, and it has no ids for history that is gone |
| **Hold back renamed exclusions and look-alikes** | Columns decide only whether to ask. No table is ever sent under rules that were guessed |

So resemblance is still the test for a copy, and a copy of another shape still gets out. Both tools begin with the original's very columns.

## The rule

A *hold* is an alias in the [lineage](lineage.md). It counts while the rule behind it stands. It ends when the table has a name for which it is known what holds:

- that of a sent table which it looked like at its creation, or which it replaces in one statement. It then has that table's rules;
- one that a rule spells out, or that a condition `TRUE` matches;
- a *twin's*: a look-alike that was sent when the rules were set. Otherwise reloading `archive` would lose a table that had always come.

A table that was itself excluded is released only by a rule, or by a swap in one statement. An original counts even after it has left the rules or been dropped.

A table that gets a partition of a held one is held too, and only the second kind of name ends that.

A consumer sees the end of a hold as a rename into the rules, with a scan. The legs still pick tables by name, and the puller that merges them drops what is held. For that it is told the names and ids of excluded tables.

## Twins

A look-alike that is there when the rules are set may be a shadow table in mid-copy. If it would show withheld columns, the rules are refused until they name it. For withheld rows that would refuse too much: the manual's `billing`, and the removal of any one shard. Two more facts narrow it.

- **Age.** TiDB's ids only rise, so a shadow table has a higher one than its original.
- **Rows.** A copy has its original's values under the same keys. The twin's first eight rows are looked up, and compared in the columns that both define alike. One match makes it a copy, since gh-ost's may lag. So does a quarter of [a wider sample](bugs/stale-copy-passes-for-own.md).

| The twin's rows | It is younger | It is older |
|---|---|---|
| Some are the original's | Refused | Refused under a condition. Sent under an exclusion, as in `billing` |
| None is | Sent | Sent |
| It has none, or other keys | Refused | Sent |

Holding such a twin back was not built. After `--remove-table`, that would drop a table from a replica unasked.

## What no rule can tell

In each pair the store has the same bytes but for the names, from which nothing may be guessed.

| History, with `X` withheld | As this, it must come | As this, it must not | Answer |
|---|---|---|---|
| `A` is dropped or renamed. Then `X` takes its name | `orders_tmp` replaces `orders` | `cards` becomes the next `_cards_del` | Held back |
| The same in one statement | The same | `cards` is rotated to `cards_old` | Sent, as the manual says |
| `X` is made as a copy of `A`, and then excluded | `orders`, beside `orders_tmp` | The leftover `_cards_del`, beside `cards` | `A` is sent. The rules' author could see it |
| A table like both `A` and `X` is filled, and takes `A`'s name | An online schema change of `A` | It was filled from `X` | Sent, as after `INSERT INTO A SELECT * FROM X` |
| A partition is exchanged out of `X`, which is excluded later | Last year's rows, kept on purpose | They were meant too | Sent. They were not `X`'s when the rule was written |

## The past is recorded

At first a hold's end was worked out anew each time, from every name that the table had had and from the present rules and twins. So it could end in retrospect. That [sent withheld tables](bugs/add-table-releases-former-namesake.md), and since former rules share the lineage, [no rows were owed](bugs/added-held-table-comes-without-rows.md).

Now a table that gives up a name records whether it was held back until then. The first record stands, and a change traces the backlog under the former rules first. A past name counts only if the table was sent under it and ever since.

- A plain mark of "released" would not do. Former rules must still see the table as held when a stream hears of a change late, so each set of rules also tries the recorded name itself.
- A table keeps its last 32 renames. One that is released, and then renamed that often among names that nothing speaks for, is held back again.

## Wrong turns

- Holds first ended as of the rules' time, as other aliases count. A change during a lag then ended one before its swap, so the swap brought no scan, and with `--changes-only` nothing else would.
- Former rules share the lineage. If a table that a change releases became a twin, they would seem to have sent it, and the change would owe no rows. So a table that has ever had a hold never becomes one.
- An exclusion cannot hold for every table that once had its name. `--remove-table shop._orders_new`, given just after the swap, would remove `orders`.
- Comparing each table with each shape is too slow at `create`, so shapes are indexed by their rarest columns.

## Leads that were settled

| Lead | Outcome |
|---|---|
| A table that is renamed and truncated in lost history leaves no original | It leaked, and is [fixed](bugs/repartitioned-table-returns-whole.md) |
| A column that is renamed in an unfollowed shadow table gets out after a swap in two statements | It leaked, and is [fixed](bugs/only-column-renamed-in-shadow.md) |
| A held table takes the name of a sent one, or a partition left before the exclusion | No rule can tell, as above |
| A Debezium sink in the mode `long` wraps its digits at new topics | No leak. That is what the mode means, and only topics that it has already written keep their digits |
| A PostgreSQL replica asks for a table's rows after seeks and a conversion | No leak, since it stops before it writes. The marker test plays both on such a replica and never met it, so it stays a lead |

## Cost

`view.BenchmarkAcceptAmongManyShapes` has 25,000 narrowed tables and as many twins, of 5,000 shapes. Accepting the rules took 6.2 s in one run on busy cores, and their lineage 243 KB.
A held table's changes are still read, and so are its rows in a snapshot of the whole subscription.
