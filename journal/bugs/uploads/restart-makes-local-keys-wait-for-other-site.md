# After a restart, local keys and tus creations waited for the other site

Status: fixed

- **Found by:** a model testing the registers' remote copies, which introduced it.
- **Symptom:** with a round trip of 60 ms, a tus creation took 64 ms after one restart in its site. While a node of the other site was paused, creations and uploads with local keys took 1.15 s.
- **Cause:** a proposer reads the [remote copy](../../../docs/design/registers.md#old-logs) of an empty register if a holder has restarted within `MaxAge`. That was 24 hours even for the idempotency record that `resumable.Create` had just named. After the relay of that read had timed out, the fallback asked the same peer first, for another 500 ms.
- **Fix:** such a record has a `MaxAge` of zero, and the fallback asks the failed relay last. In the same runs, a creation takes 4 ms, and the slowest keyed upload during a pause 651 ms.
- **Cost:** none from the fix. For 75 minutes after a restart, a key's first use still reads the other site: without that read, a new key cannot be told from one that two old logs hide. [The manual](../../../docs/use/uploads.md#where-the-state-is) gives the delay.
- **Tests:** `TestTusCreationAfterARestartReadsNoRemoteCopyOfItsOwnRecord`, `TestFallbackAfterARelayTimeoutAsksAnotherPeerFirst`.
