# A position has the primary key of a withheld row

**Found by** a model's review of [tables that are held back](../held-tables.md), and then shown on the programs.

**How it shows.** A consumer reads the snapshot of a table with `--where 'tenant = 1'`. Each position in it has some keys of other tenants' rows, in plain bytes. With a clustered primary key, those are its values. No other column gets out.

**Cause.** A position lists the ranges that are yet to be scanned. They begin where a page or a shard ended, and the legs read those before any row is left out. By reading, the same holds for a table that is held back, and for the bounds of parts and slices.

**Open.** No fix has been built. Two were weighed. Moving each bound to a key that was sent loses all of a scan's progress under a strict condition, and leaves the bounds of parts. Sealing positions needs a new format, and a key that survives exports and the loss of etcd.

**Test.** `TestNoPositionHasTheKeyOfAWithheldRow`, expected to fail.
