# nginx signed no URL while its nearest site was dark.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** signing and `OPTIONS` got 503, so a private cluster could not be read.
- **Cause:** every method but `GET` and `HEAD` counted as a write.
- **Fix:** both balancers route `OPTIONS` and both kinds of signing as reads.
- **Test:** `TestBalancersSignWithoutTheNearestSite`.
- **Cost:** none.
