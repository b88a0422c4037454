# In a YAML file, `- ! password` sent the password

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `create --file` took the rule for `password`. Under `tables`, `- ! shop.secrets` followed that table.

**Cause.** YAML drops a bare `!`, and the library marks only longer tags.

**Fix.** Any field's value that begins with a `!` in the source is refused, but for `!!str` and `!!binary`.

**Cost.** None.

**Test.** `cli.TestAnExclusionThatYAMLWouldDropIsRefused`.
