# The proxies reset a download that paused for six minutes near its end.

Status: narrowed

- **Found by:** a model testing the clients.
- **Symptom:** through all three files in `deploy/`, a pause of 380 s with up to 1.5 MB left ended in a reset.
- **Cause:** once the kernel has the rest of a response, a proxy closes the socket after its keep-alive timeout, or at once for `Connection: close`. Linux gives up a closed socket whose peer has no window.
- **Fix:** nginx's keep-alive timeout is an hour. Two further changes passed the finder's script, and were undone. With that timeout, idle clients filled HAProxy's `maxconn` and stopped all requests.
  With an hour's wait for the client to close, one client blocked nginx's graceful stop. A client that gets the reset can resume with `Range`.
- **Also tried:** a TCP hop in front of HAProxy. It kept all five paused sockets, but idle clients that ignored its FIN filled `maxconn` again.
  A proxy must either close the socket, or hold it for idle and paused clients alike: neither has a timeout that depends on unacknowledged bytes, and nginx's graceful stop ends no lingering close.
- **On the balancer's host,** `net.ipv4.tcp_orphan_retries = 16` prevents it, and the manual now asks for that. After a pause of 480 s, 20 of 20 responses through HAProxy and nginx arrived whole with it, and 0 of 20 without.
  No file of a proxy can set it, so a host with the default still has the bug.
- **Test:** `TestProxiesKeepAnIdleConnectionForAnHour` checks the setting. `TestBalancersKeepTheSocketOfAPausedLastResponse` shows what remains, and is expected to fail.
- **Cost:** nginx keeps an idle connection for an hour, unless it needs the slot. With the sysctl, the closed socket of a vanished client also lasts longer.

What remains gives only a retryable error.
