# TLS and HTTP/2 in the shipped balancers

## Problem

The deployment runbook gives gateways HTTPS, and neither balancer's file could reach them or serve TLS. A phone loaded a screen of thumbnails over six HTTP/1.1 connections.

All figures come from one machine of 32 cores with a load average above 100, with nginx 1.22.1, HAProxy 2.6.12 and OpenSSL 3.0. Compare them only within a table.

## Thumbnails and uploads

`haystore dev` with 2 x 3 nodes and HTTPS, and `curl` through a proxy that adds a round trip of 80 ms, also to the connection's setup. The proxy has no slow start, which favours HTTP/1.1's uploads.
Each run opens new connections, and the variants alternate.

| ms | HAProxy, HTTP/1.1 | HAProxy, HTTP/2 | nginx, HTTP/1.1 | nginx, HTTP/2 |
|---|---|---|---|---|
| 50 thumbnails of 15 KB, median of 5 | 1,023 | 400 | 965 | 314 |
| all five runs | 961 to 1,102 | 353 to 535 | 945 to 1,078 | 292 to 1,863 |
| upload of 150 KB, median of 3 | 320 | 385 | 315 | 412 |
| upload of 4 MB, median of 3 | 416 | 1,793 | 380 | 1,120 |

The floor is three round trips, or 240 ms. nginx's 1,863 ms was its first run, which had no connections to the gateways yet. These runs used TLS 1.3 toward the gateways, and lacked HAProxy's further hop for writes.

HTTP/2's default window of 64 KiB would need 61 round trips for 4 MB. HAProxy's window is now its buffer size, since a larger one would let a stalled upload block the reads of its connection.
nginx's window is its body buffer. It repeats a `PUT` that fits into that buffer, so only a `POST`, a `PATCH`, or a `PUT` of a million bytes or of unknown length gets 512 KiB.

## The handshake toward the gateways

Both files open a connection for each write and for each read without a known holder, because that reveals a dark gateway soonest and proves that a write was not sent. Reusing connections would give up both.
The first version used TLS 1.3, on the guess that resumed sessions are cheap. It still runs a key exchange.

| µs of CPU time for one request on a resumed session, 3 runs of 1,000 | HAProxy | nginx | Go server |
|---|---|---|---|
| TLS 1.3 | 3,266 to 3,370 | 2,791 to 3,154 | 1,171 to 1,403 |
| TLS 1.2 | 644 to 929 | 439 to 513 | 345 to 399 |

So both files use TLS 1.2 there. A resumed session is then secret only while the gateway's ticket keys are, which Go keeps in memory and rotates daily.
A health check of HAProxy took 0.8 ms. With 1,500 gateways in each site that would be seven such cores for each balancer.

Neither program has a timeout for the TCP connection alone, so a gateway that is merely paused now fails the connect timeout. That rose from 50 to 100 ms for reads, and for writes from 100 to 300 ms in nginx and from 200 to 500 ms in HAProxy.
An overloaded gateway delays handshakes, and cannot send `Haystore-Overloaded` before one. The effect on goodput was not measured.

## Second version: windows, health checks and the retry budget

These runs used one fake gateway behind the same kind of proxy, and three cores at a load average of 105 to 130.

| upload of 4 MB, ms, 5 runs | HTTP/1.1 | HTTP/2, first version | HTTP/2, 4 MiB |
|---|---|---|---|
| HAProxy | 259 to 293 | 1,566 to 1,583 | 340 to 375 |
| nginx | 256 to 292 | 909 to 922 | 345 to 381 |

One round trip remains, also for 150 KB: on a new connection the client sends only 64 KiB before the server's settings, and nginx gives each stream only that at first.
Raising `http2_body_preread_size` would save it on later requests, but nginx repeats a `PUT` that fits into it. For the same reason a larger body buffer is safe in HTTP/2, whatever the length.
nginx allocates that buffer, so 512 uploads get it and the others 64 KiB. HAProxy's window takes no memory of its own.

The guess that a small window protects HAProxy's other streams was wrong. Behind a stalled upload of 40 MB, a read waited for the end of the stall with either window (1,588 and 1,603 ms), and 82 or 83 ms behind one of 4 MB. nginx took 87 ms for both.

| HAProxy's health checks | CPU time for each | cores | lines with `DOWN` in its log |
|---|---|---|---|
| 300 gateways, TLS | 0.75 ms, 96% resumed | 0.53 | 384 in the first 9 s |
| the same, buffers of 16 KiB | 0.76 ms | 0.56 | 456 |
| 300 gateways, no TLS | 0.06 ms | 0.06 | 0 |
| 3,000 gateways, no TLS | 0.04 ms | 0.36 | 0 |

The first handshakes exceeded the connect timeout, so a start took healthy gateways out. An overloaded gateway also recognizes a TLS check only by its address, which the balancer's requests share.
Fewer checks would have kept both problems and delayed each failover, and a second port would need a setting. So an HTTPS listener answers one plain health check on a connection. The price is that a check no longer verifies the certificate; each request does.

A connect timeout now includes the handshake that an overload delays, so HAProxy sent such reads to the other site without a limit. Beyond the budget it now refuses them, if the site has answered within about 0.2 s.
That needs a new internal connection for each read without a lookup, because HAProxy closes a reused one in place of an error. A read that waits for its holder waits for the handshake too.

## What HTTP/2 broke

| finding | fix |
|---|---|
| A body without a length has no `Transfer-Encoding`, so nginx buffered it as a short one, and refused it above 1 MiB. | It counts as chunked. |
| When a gateway went dark during an upload, HAProxy sent `REFUSED_STREAM` instead of 503. It closes silently for any request but the first of a connection, and treats each stream so. Removing `abortonclose`, `nolinger` or `http-server-close` did not end that. | A write in HTTP/2 takes one more internal hop, on a new connection. |

## Tests

`BALANCER_TLS=1` runs the balancers' tests with TLS on both sides, and with the same assertions. Those that write raw requests use HTTP/1.1.
In the first version, the checks of the 576 gateways of `TestHAProxiesOfALargeSiteUploadThroughTheSameFewGateways` saturated three cores. In the second, all 39 pass, that one in 8 s.

CI runs them without TLS and with the new timeouts, since a pause of a test during a handshake looks like a dark gateway. `TestBalancersServeHTTP2ThroughTLS` covers the files as shipped, with long timeouts.
