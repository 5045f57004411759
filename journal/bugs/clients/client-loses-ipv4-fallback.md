# The client took 2 s to fall back from IPv6 to IPv4.

Status: fixed

- **Found by:** a model testing the fixes of the clients.
- **Symptom:** each `get` took 2.03 s while IPv6 packets were dropped.
- **Cause:** `hostdial` tried the addresses in sequence, each with the whole timeout.
- **Fix:** attempts start 300 ms apart, the second in the other family, and share one timeout. `get` took 0.33 to 0.41 s.
- **Test:** `TestDialFallsBackWhileIPv6IsPending`.
- **Cost:** none.
