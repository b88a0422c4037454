# A review of the tests of withholding and renames

An independent model review read the changed tests of [the allow-list](allow-list.md), and played about 55 cases on a running cluster, with an upgrade and the release's exports. Nothing withheld was sent, beyond what the manual allows. It found five faults, which are fixed:

- With two tables renamed out of the rules, each refusal named only the other.
- A user's own `_legacy_old` was missing under a green state.
- A seek with a snapshot dropped a renamed table, unless a stream had already stopped there. The test sought only after the stop.
- A replay that left out a table was green.
- A table that a rule spells as `_t_new` was dropped with no stop when it took another's name.

Four faults were planted in `view` to try the model. It caught one.

| Check | Verdict | Now |
|---|---|---|
| The model asked the product whether rules withhold | **Shared logic** | It decides by itself |
| The model excuses any table that a command prints | **Kinder.** A change that admitted every waiting table passed the package's tests, and so did one that dropped inherited lists of columns | A change of tables may print only those that it matches |
| A printed table excuses all that the product then sends of it | **Kinder.** A line that named no column passed | Not mended. The case `edited` of `TestWhatIsWithheldStaysSo` checks the names |
| The model takes any name with a leading `_` for a tool's, and ignores what a replay skips | **Shared the product's guess,** and so missed two of the faults | Not mended. Each has a test of its own |
| If no rule withholds, values that come from outside the rules are public | A third excuse, which follows from "every new table is sent". It also excuses a table that leaves and returns with a renamed column | Cases by hand cover that |
| The random narrowed copy is not compared between a stop and its change | **Kinder.** It checked only columns there | It checks for withheld rows too |
| That copy now flushes its acknowledgements at a stop | Right: it goes by names, and the manual has such a copy resume exactly. It also asserts the position | |
| After an exchange in collected history, two cases no longer demanded their row | **Lost** | Restored |
| The reconnect under a later list wants row 3 among others, and not alone | Kinder. Its changes now scan again, but a stray row would pass | Not mended |
| Streams agree wherever they open; endless swaps do not grow the record; a flashback's reused column ids | **Deleted with the lineage.** The model has flashbacks and restored consumers, but compares no two streams and bounds no list | Not carried over |
| Swaps under any name, staging tables and renames now stop, and twins must be named | As the new rules demand. Each case still fails on any secret, and plays its remedy | |
| The history check and most random tests use `--renames=drop`, and its upgrades keep renames within the rules | As strict as before. But no run with faults meets the default, which is to stop | |
| The replacement of `add-table-after-rename-loses-rows` | As strict: one flag, and the same steps and expectation. It was read, and not run | |

If a subscription that sent every table gains an exclusion while its consumer lags, a copy that was made and dropped before that change is still sent. The former rules permitted that table.
