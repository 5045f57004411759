# The manual promised a restart without confirmation for a minute, but a witness covers only 40 s

Status: fixed

- **Found by** a model testing the [age limit of witnesses](old-witness-vouches-for-rollback.md), which had caused it.
- **Symptom:** during a cut, all of a site but one member was stopped for 50 s. Reads then got 503 until `confirm-disks`.
- **Cause:** a witness lasts 60 s from its last evidence. That also has to cover the evidence's age at the outage (up to 10 s), the election, and the wait for marks (5 s).
- **What failed:** a limit of 80 s. In 2 of 2 runs on real processes, a cut-off node then vouched for old disks, and the site served an object that had been deleted 71 s earlier.
- **Fix:** only the manual changed. It states 40 s, which the simulator's `isolated-restart` checks.
- **Cost:** an outage of 40 to 60 s during a cut may still need `confirm-disks`, which it did not before witnesses had an age limit.
- **Test:** `TestMemberStaysAWitnessThroughAnOutageOf40Seconds`.
