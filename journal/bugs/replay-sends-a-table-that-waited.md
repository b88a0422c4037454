# A replay sent a table that had waited, under a name that was admitted later

**Found by** [the last check](../last-check.md).

**How it showed.** A copy of an excluded table waits, and is dropped. Another table of its name is admitted. After any new rule that withholds more, a seek to before the first table sent its rows.

**Cause.** A new rule makes the list forget its former rules. [The rule for replays](../replays.md) had one exception for that: if the trail showed a table's `CREATE`, today's permission for its name vouched for it. But that permission can be younger than the table.
The model missed it, since its oracle takes a copy into a name that is admitted later for public.

**Fixed.** The exception is deleted. Such a table is left out, and the status says so. 12,000 new histories from 8,000,001 pass.

**Test.** `view.TestWhatAStreamSendsOfThePast`.
