# A deleted document can show again while an OpenSearch sink repeats its changes

**Found by** reasoning, while the sink was designed.

**How it shows.** A row is written and then deleted, both above the stored position. The sink fails. By the time that the next owner repeats the put, the server has forgotten the delete: after `index.gc_deletes`, a minute by default, or after its own restart. If the put and the delete are in different bulks, searches can find the row between them.
The watermark does not pass the delete meanwhile, and the index ends right. A former owner's late write cannot do this, since its alias is gone.

**Open.** Nothing was tried. A longer `gc_deletes` costs heap for each delete, and does not outlast a restart. The cure is for a new owner to net all the changes up to the time of its claim before it sends any, with `sorter.ByKey`.

**Test.** `tables.TestOpenSearch/replayed` is expected to fail.
