# An append that outlasted its volume's expiry was repeated eight times, and got 503

Status: fixed

**Found by** a model that repeated a failed run of [the upload that outlasts its TTL](upload-outlasts-ttl.md): 12 MiB with `ttl=3` on a link of 16 Mbit/s.
4 of 15 runs got 503 after 12 to 23 s, in place of 400.

**Cause.** A volume expires up to 8 s after such an object. If that came before the append's end, the directories removed the volume, and the writer repeated the append in
new volumes with the same past expiry.

**Fix.** An append ends a second after its object's expiry. An append that fails after the expiry gives 400 `invalid_ttl`.

**Test.** `TestAppendEndsOnceItsObjectHasExpired`. On real processes, 12 of 12 runs got 400.

**Cost.** One timer for each append of an expiring object.
