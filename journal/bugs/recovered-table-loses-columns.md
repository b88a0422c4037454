# A recovered table lost columns that it had been sending

**Found by** an independent model-run review of changed checks. Seeds 8, 9 and 11 of `TestNarrowedCopiesAreRightAtEveryWatermarkThroughRandomDDL` had shown it, and its model had been made to excuse them.

**How it showed.** A table with a withheld column gave up its name, and another was sent whole under that. The second was dropped and recovered. It came back without the columns that the first had lacked.

**Cause.** A table that enters the rules may be [the shadow table](only-column-renamed-in-shadow.md) of its name's last holder. Only holders that withheld something were recorded, so the first still counted as the last.

**Fix.** Once such a table has given up a name, the lineage records the later holders too. A table is no shadow table of those that had the name before it was sent under that.
Reasoned about, and not built: letting any later holder hide the earlier ones would let a renamed column out after a stand-in.

A table that got a new id while it was outside the rules is not recognised, and is still taken for a shadow table. `describe` names its columns, and listing one sends it.

**Cost.** Those holders count among the 1,000 departed tables that a lineage keeps.

**Test.** `view.TestWhichColumnsATableHasWhenItComesBack`.
