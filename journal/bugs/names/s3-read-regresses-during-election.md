# An S3 read returned an older value during an election in one site

Status: fixed

**Found by** a model testing the name table.

**How it showed.** One directory leader was killed or paused while the other site overwrote keys. Up to 54 reads in the first site returned the old value after the other site had returned the new one. The link was never cut.

**Cause.** A read of an unconfirmed write [waits for the peer](s3-read-misses-earlier-read.md) for 1.5 s, which an election can outlast. The new leader then served reads before the write arrived.

**Fix.** While confirmations are overdue, the leader pings the peer's members. As long as a majority answers, the read keeps waiting, and fails with a retryable error at its timeout.
The wait ends 10 s after the last confirmation, because a peer that runs but cannot commit must not block keys for good. Such an outage belongs to the older bug, as a cut does.

**Rejected.** A new leader could hold all reads until it has the peer's outbox. That delays every read after every election, also while the other site is lost.

**Cost.** One RPC method. A read of a key, or a listing of a prefix, with a write in flight waits until the election has ended.

**Tests.** `TestReadIsWithheldWhileTheOtherSiteElectsALeader`, which failed in 7 of 10 runs without the fix, and `TestReadIsNotWithheldForAMinorityOfTheOtherSite`.
