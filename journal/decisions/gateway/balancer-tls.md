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

## What HTTP/2 broke

| finding | fix |
|---|---|
| A body without a length has no `Transfer-Encoding`, so nginx buffered it as a short one, and refused it above 1 MiB. | It counts as chunked. |
| When a gateway went dark during an upload, HAProxy sent `REFUSED_STREAM` instead of 503. It closes silently for any request but the first of a connection, and treats each stream so. Removing `abortonclose`, `nolinger` or `http-server-close` did not end that. | A write in HTTP/2 takes one more internal hop, on a new connection. |

## Tests

`BALANCER_TLS=1` runs the balancers' tests with TLS on both sides, and with the same assertions. 38 of 39 passed in HTTP/2 and in HTTP/1.1; those that write raw requests use HTTP/1.1 in both runs.
`TestHAProxiesOfALargeSiteUploadThroughTheSameFewGateways` did not finish: the checks of its 576 gateways saturate three cores.

CI runs them without TLS and with the new timeouts, since a pause of a test during a handshake looks like a dark gateway. `TestBalancersServeHTTP2ThroughTLS` covers the files as shipped, with long timeouts.
