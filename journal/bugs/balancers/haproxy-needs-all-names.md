# HAProxy did not start while one site's names did not resolve.

Status: fixed

- **Found by:** a model testing the system.
- **Symptom:** it exited at the first such name.
- **Cause:** by default, it must resolve every server at its start.
- **Fix:** `init-addr` leaves such a server out until the next reload. nginx has no such option, so its file needs addresses or names that always resolve.
- **Test:** `TestHAProxyStartsWithoutTheNamesOfOneSite`.
- **Cost:** none.
