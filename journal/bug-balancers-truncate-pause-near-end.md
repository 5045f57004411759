# The proxies reset a download that paused for six minutes near its end.

Status: narrowed

- **Found by:** a model testing the clients.
- **Symptom:** through all three files in `deploy/`, a pause of 380 s with up to 1.5 MB left ended in a reset.
- **Cause:** once the kernel has the rest of a response, a proxy closes the socket after its keep-alive timeout, or at once for `Connection: close`. Linux gives up a closed socket whose peer has no window.
- **Fix:** the keep-alive timeouts are an hour, and nginx waits as long for the client to close. HAProxy 2.6 still closes at once after a request with `Connection: close`; setting `timeout client-fin` did not change that. Such a client can resume with `Range`.
- **Test:** `TestProxiesKeepAnIdleConnectionForAnHour` checks the settings, and the finder's script pauses for 380 s. `TestBalancersKeepTheSocketOfAPausedLastResponse` is expected to fail for HAProxy.
- **Cost:** an idle client keeps its connection for an hour. HAProxy's TCP probes end those of unreachable clients.
