# A snapshot never finished if the nodes compressed their replies

**Found by** an independent model-run test that compared the puller's assumptions with the source of TiKV, PD and client-go.

**How it showed.** Behind a proxy that gzips replies, a shard with larger rows than its forerunners was retried for ever as `server_is_busy`.

**Cause.** gRPC gives one code both to a reply over our own limit and to a busy server, so we tell them apart by its words. A reply that passes the limit only once unpacked has other words, and no size.

**Fix.** Those words mean a page that is too large as well. Its size is guessed as twice the limit. Past 32 MiB the guess is only a byte over the limit: a doubled one could call a row of 40 MiB too large to deliver. The stand-in has `compress_pages`.

**Test.** `tikv.TestCompressedPageBeyondItsMemoryIsTooLargeAndNotBusy`.
