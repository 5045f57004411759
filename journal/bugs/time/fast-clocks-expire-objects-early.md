# Objects expired up to a minute early after a restart with fast clocks

Status: fixed

- **Found by** a model reading the journal, and shown by one trying the leads of other testers.
- **Symptom:** all processes restarted with the wall clocks 35 s ahead, and an object answered 404 32 s before its expiry.
- **Cause:** a gap of up to a minute was closed at once, on the word of the wall clocks alone.
- **Fix:** the wall clocks move an interrupted count by at most 5 s. Each committed count carries the leader's boot ID and boot clock, so a later process on that machine measures a short outage itself. After a reboot the gap stays, expiries within it get 503, and it closes at the rate of a drift or by `confirm-time`.
- **Rejected:** refusing without the boot clock. Every restart of all processes would then leave a gap for hours.
- **Test:** `TestRestartWithFastClocksSetsNewExpiriesAndEndsNone`, which replaces a test that asserted the early 404, and `TestMemberMeasuresAShortOutageOnlyWithinOneBoot`.
- **Cost:** two fields under cluster version 5. After a short outage with a reboot of both leaders' machines, each expiry gives 503 for the length of the gap, for up to 21 hours. Clocks that stay wrong for that long still move the count, as a drift does.
