# A viral clip with a stored header cost the stores 12 times its bytes

Status: fixed

**Found by** a model testing the gateway with players that read ranges.

**Cause.** The cache evicts an entry whose query differs in whether it reads the needle's header. The queries for the content and for the media type did, in turn.

**Fix.** Both name the header.

**Considered.** Letting an entry with the header answer both queries changed nothing on real processes. A holder counts reads by offset, so only the query for the media type was hot, and it created every entry.

**Cost.** A `HEAD` that the cache answers can have `Last-Modified`.

**Test.** `TestReadsOfTheMediaTypeAndOfRangesShareOneCacheEntry`.
