# Redis read all its remembered deletes at each flush

**Found by** an independent model-run review of the design, by reading.

**How it showed.** While an open transaction held the position, the hash of deletes grew, and was read whole five times a second.

**Cause.** Each flush looked for deletes that could be forgotten.

**Fix.** It looks only once they have doubled, or can all go. The hash itself must grow with the deletes above the position.

**Test.** `tables.TestRedis/deletes`.
