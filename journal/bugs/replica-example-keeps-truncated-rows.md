# The Go examples accept tables, and ignore their schema changes

**Found by** an independent model-run trial as a new user.

**How it showed.** `examples/replica` kept a truncated table's rows under a watermark.

**Cause.** It and `examples/cache` apply only clears and raw changes, and took any subscription. They would also have copied one part of several, or keys with no values, as if those were all.

**Fix.** Both refuse all three kinds before they seek or acknowledge anything. It costs one call at the start.

**Test.** `TestTheGoExamplesRefuseWhatTheyCannotCopy`.
