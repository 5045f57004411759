# Paused HTTPS downloads kept all clip read memory.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** 12 of 185 paused players made every clip read fail with 503.
- **Cause:** a download that paused in its last encrypted piece was never asked to give its memory back. Neither was one whose prefetch had failed.
- **Fix:** `TakeBack` is also called with no unsent piece. A failed prefetch is dropped and read again later.
- **Test:** `TestHTTPSPauseInTheLastPieceOffersTheMemoryBack`, `TestFailedPrefetchIsReadAgain`.
- **Cost:** none.
