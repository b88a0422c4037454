# A watermark needs proof

Redis and OpenSearch went on showing watermarks over data that had gone back. Redis trusted an unbroken connection. OpenSearch looked at two settings of each index, every five seconds, and only while the watermark rose.

**The rule:** a store shows a watermark only with proof that the server has all that it confirmed, in every place that the sink has written.

## Redis

Each script adds one to a count in the state, and fails if it finds fewer than the sink has had confirmed. The save of a position runs alone.

| Option | Why not |
|---|---|
| Compare the last stored position | A backup from between a save and the next rows has the right position, and lacks the rows |
| Compare the highest count that a script has returned | Two scripts run side by side. If the first is lost, the second returns the same number again |
| Let the save run beside a sweep | A script that has run and is not yet confirmed makes up for one that is lost |
| The server's `run_id` | `DEBUG RELOAD` keeps it, and a restart that loses nothing changes it |

## OpenSearch

Before each watermark, and every five seconds without one, the sink reads the settings and the shards' `history_uuid` of all its indexes. That is two requests for each hundred or so, beside the writes.
An index that differs is [spoiled](securing-rows.md). One that is closed or red proves nothing, so the turn fails with its name, and rows go on between the tries.

A document of the sink's own in each shard would need no right to read statistics, but searches would find it. Setting `is_write_index` on the alias would keep writes going beside a restored backup, but makes that restore fail.
A first draft set `dynamic: false` on the state's index at every claim. The server refuses that where `enabled` is false, so the sink looks first.
