# A marker over a proxy's limit on size was sent again for ever

**Found by** a model's reading of what the sinks cannot make smaller.

**How it showed** Behind a proxy with a low limit, files shrank until they fitted. The marker that listed them all, or that cleared many ranges, did not, and every attempt built it again.

**Cause** A marker covered a whole flush interval and all of its clears, whatever their size.

**Fix** Markers have a `Pace` of their own. Under a ceiling, clears go ahead in markers with the last position, since a clear may be repeated, and the sink flushes at the first checkpoint that fills a marker.

**Costs and limits.** The files of one checkpoint stay in one marker, or a crash between two would repeat rows. If they are too many, a 413 stops the sink with the remedy, and any other answer is retried. Listing them in a second kind of file would lift that, but readers of today's markers would miss those rows in silence.

**Test** `TestMarkersFitALimitHoweverTheBucketShowsIt`, `TestAMarkerThatCannotBeDividedStopsTheSink`.
