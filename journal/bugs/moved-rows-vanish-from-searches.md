# During a move, searches found an archive's rows in no index

**Found by** an independent model-run check of the record, on seed 1123.

**How it showed.** For up to 0.25 s, under a watermark, none of 50 kept rows was found. None was lost.

**Cause.** The originals were deleted, and their index refreshed, before the new index had been refreshed.

**Fix.** The new index is refreshed between the two passes.

**Test.** `TestOpenSearch/moved`, whose new index never refreshes by itself.
