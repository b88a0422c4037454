# The readers gave a kept row the default of a converted column

**Found by** an independent model-run test of what the manual admits.

**How it showed.** A kept order with the total 10 read as 0.00.

**Cause.** Every file was read by its table's last definition, in which the column had another id.

**Fix.** A definition says which ids it has `reloaded`. Files from before that keep their columns, and are joined by name. That covers a withheld column too.

**Cost.** Conversions that the last release wrote are still read in the old way.

**Test.** `TestReadersLoseNoRowOrValueOfAnArchive`.
