# A takedown of a key with many open multipart uploads never ended

Status: fixed

**Found by** a model testing the fix that made a takedown abort a key's uploads.

**How it showed.** At a round trip of 100 ms, every takedown of a key with 200 open uploads exited with 1 and aborted none. The other keys of its batch stayed `pending` too.

**Cause.** The gateway listed the uploads, and took down their parts, one upload after another. The time for the deletion of rows had passed before the first abort.

**Fix.** It lists one page of uploads, reads their parts and aborts them 32 at a time, and takes down up to 10,000 parts per call. Listing all pages first would only move the stall to a larger count.

**Cost.** A key needs one run per 1,000 uploads. Each run prints the IDs that it took down.

**Test.** `TestTakedownAbortsManyOpenUploads`.
