# `create` took a flag's value for the subscription's name, and a flag for a key

**Found by** an independent model-run test of the command line.

**How it showed.** `--file f --snapshot off` created a subscription named `off`, with a snapshot. `--prefix $EMPTY --previous-values` followed the prefix `--previous-values`. `export --json true` wrote a file named `true`, and `-sink=URI` was read as `--server`.

**Cause.** A list of flags and a list of words, kept beside the parsers, decided what was a value. The lists had fallen behind, and nothing looked at the other direction.

**Fix.** One pass pairs words with the command's own flags, and asks the value's parser. It refuses a flag in a value's place, a long flag with one dash, and a stray word that would replace a file's name. A second `--file` and a prefix with two dots are refused too.
`0x7480` and `HEX:7480` stay text, since real keys begin so, and the reply shows the keys that were taken.

**Test.** `cli.TestUsageErrorsSayWhatToTry` and `TestSettingsBecomeASpec`.
