# A node that loses the other nodes of a small site fails the other site's first uploads

Status: open

- **Found by** a model testing the gateway's fixes.
- **Symptom:** with one of three nodes cut from the other two, an upload of 17 MB right after the cut can get 503 after 30 s. Since [such a relay is replaced](bug-isolated-relays-are-kept.md), which took about 15 s, 1 of 15 uploads failed and 5 took 14 to 20 s.
- **Cause:** a volume that was open before the cut stalls without an error, and its healthy stores count as late. New volumes avoid those stores, and in a small site then get the isolated one. They also keep using the spare's relay.
  From the code, a relay without the gateway role is never replaced, so a gateway with two such relays keeps failing.
- **Fix:** none. Hedging to a late store through the other relay, or into a newer volume, prevented no failure in the writer's tests. The allocation would have to blame pairs of relay and store, and alternate the relays.
- **Test:** `TestUploadAvoidsAnIsolatedRelayOfASmallSite`, expected to fail.
- **Cost:** none.
