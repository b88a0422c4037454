# Any command passed a stop at a swap, and so did the upgrade

**Found by** an independent model-run test of withholding. `5f0f7990` has it too.

**How it showed.** `--swaps=stop` had stopped a stream. A change that added another table passed the stop with no word, and the copy lost the table's rows. The upgrade's own change passed it too, and sent the table that `!shop.card*` had left out.

**Cause.** A command asks about a table that waits. A swapped-in table waited only where the rules withhold.

**Fix.** A command is refused until it has the name of each such swap that it passes, or allows swaps.

**Wrong guess.** Having the table wait under any rules. The model showed that a flashback, or a command that ends all withholding, then passed it.

**Tests.** `view.TestOnlyItsAnswerPassesAStopAtASwap` and the model, which had not asked.
