# `@FILE` in a YAML file is refused, or read from another folder

**Found by** a model's reading of `apply`. Its test showed the refusal.

**How it showed.** `create --file` read the rules from the working directory, so one file could follow different tables. `apply` refused the value as a malformed rule.

**Cause.** A file's values go through the flags' parsers, which know no folder, and `apply` then checked each as it was written.

**Fix.** The path starts from the YAML file's folder, and `apply` checks the rules that were read.

**Test.** `TestAFileNamesRulesBesideItself`.
