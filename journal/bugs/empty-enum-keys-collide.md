# A replica takes an ENUM's empty member and its invalid value for one key

**Found by** a model-written SQL file.

**How it shows.** A primary key has an `ENUM` with the member `''`, and `INSERT IGNORE` has stored an unknown member in a row whose key is otherwise the same. Both print as `''`. PostgreSQL keeps one row for the two. In MySQL, deleting the invalid one deletes the other.

**Cause.** A replica finds a row by its key's text.

**Open.** MySQL could be given the member's number. PostgreSQL's `text` has no second empty value, so its sink would have to refuse the row.

**Tests.** `TestReplicas`, "an empty member and an invalid one are two keys", is expected to fail.
