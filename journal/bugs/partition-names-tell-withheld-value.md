# A partition's name told a withheld value

**Found by** an independent model-run test of withholding.

**How it showed.** A table was partitioned by the withheld column. Each row had its partition's id, and the definition the name `p_measles`.

**Cause.** Only the partitions' expression and values were blanked.

**Fix.** Their names are too. Which rows share a partition is in their keys, and still shows.

**Test.** `view.TestNothingInADefinitionRefersToAColumnThatIsLeftOut`.
