# An exclusion with a full-width `！` sent its table or column

**Found by** an independent model-run test of the rules and the operator's tools.

**How it showed.** `--table '！shop.cards'` and `--columns '*, ！ss*'` were accepted, and left out nothing. Chinese and Japanese input methods type that mark for `!`.

**Cause.** Any printable character outside ASCII counted as part of a name. A full-width comma likewise joined two exclusions into one that matched nothing.

**Fix.** `create` and `change` refuse a new rule with another form of one of the syntax's marks, unless it is quoted or escaped. The parser is as it was, so stored rules still open.

**Cost.** A name with such a mark needs quotes or a backslash.

**Test.** `tables.TestWhatIsWithheldStaysSo` (`fullwidth`).
