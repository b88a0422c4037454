# A change of parts repeated a clear whose rows did not come again

**Found by** `test/editions`.

**How it showed.** A copy lacked rows after a change of parts. It took a clear of keys that are followed, such as keys that were removed and added again with `--changes-only`, which one part had acknowledged and another had not.

**Cause.** New parts begin at the oldest edition, but at the timestamp of the parts that had their keys. So they cleared the keys again, and did not replay the changes since.

**Fix.** A change of parts rescans such keys. It also repeats the removals that some part has yet to acknowledge. Otherwise a part that resumes from its own position, which has heard of them, would take over the keys and never clear them. The model found that too, within minutes of parts being allowed to resume so.

**Test.** `catalog.TestAChangeOfPartsScansTheKeysThatItClearsAgain`, `TestAChangeOfPartsRepeatsTheClearsThatSomePartOwes`.
