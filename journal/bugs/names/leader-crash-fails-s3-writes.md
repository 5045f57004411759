# A killed directory leader failed S3 writes

Status: fixed

**Found by** a model testing the core.

**How it showed.** Four or five PUTs got 503 at a kill, with the message that the other site was unreachable. Native uploads did not fail.

**Cause.** An election can outlast the 1.5 s after which the peer's leader refuses writes, and the gateway took that refusal as final.

**Fix.** The gateway repeats the write under its ID for up to 5 s. Its own link monitor still ends the write at a cut.

**Cost.** While the other site's directory is down but its nodes answer, a write gets its 503 after 5 s instead of 1.5 s.

**Test.** `TestWriteOutlastsAShortOutageOfTheOtherGroup`.
