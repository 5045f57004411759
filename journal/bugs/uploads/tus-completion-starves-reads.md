# tus completions held read memory while they waited for a slow link.

Status: fixed

**Found by** a model testing uploads.

**How it showed.** During five completions at `memory_limit=512MiB`, a read of a local clip waited 9.6 s or got 503.

**Cause.** The copy read whole chunks, and opened the next one to look for the end of the body before it waited for upload memory and appends.

**Fix.** Reads end at the boundaries of the new object's parts, the look-ahead reads only its few bytes, and each read frees its memory with its last byte.

**Tests.** `TestCompletionHoldsNoReadMemoryWhileItWaitsForAppends`.

**Cost.** Up to two more reads for each 16 MiB.
