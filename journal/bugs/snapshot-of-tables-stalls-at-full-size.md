# A large new subscription to tables can stop short of going live

**Found by** `scenarios/larkspur-tables.yaml`, in two of [three runs](../cost-of-typed-rows.md) on `a7414230`. Its miniature does not show it, so it has no test.

**How it shows.** The new subscription ended 139 s behind, and made no progress after the writes had stopped. That fails `live`, `drained` and `no_silent_stall`. The standing ones kept their promise.

**Open,** and not traced. Three DDLs come during its scan. The run ends at 185 s, so it had stopped at about 46 s, and the first DDL is at 45 s.
