# The internal transport

## Problem

Every uploaded byte makes three internal hops, and a read through a node that lacks the object makes one. The
budget for the whole 14:1 mix is about 160 µs of CPU per request, so the transport's cost per 150 KB matters.

## Options

CPU for both ends of one call over loopback (`GOMAXPROCS=1`, three runs, on a busy 32-core EPYC VM):

| reply | HTTP/2 over TLS (`net/http`) | own frames, TLS | own frames, plaintext after the handshake |
|---|---|---|---|
| 4 KiB | 78-86 µs | 28-29 µs | 23-24 µs |
| 150 KiB | 375-397 µs | 147-172 µs | 45-47 µs |
| 4 MiB | 9.4-11.5 ms | 5.8 ms | 2.3-2.6 ms |

The last two columns come from `go test ./internal/rpc -run '^$' -bench ReadNeedle -cpu 1`. gRPC was not measured;
it also multiplexes over HTTP/2.

## Choice

Pooled connections with one call at a time, a 10-byte frame header, CBOR messages and a raw payload that is read
straight into a pooled buffer. A multiplexed connection pays for flow control, a copy per frame and a goroutine
hand-off per direction, and queues images behind clips.

The price is that cancelling a call closes its connection, and that a new one costs a handshake. Hedged reads
therefore let the loser finish.

Object bytes within a site are plaintext by default, since encryption more than triples the cost of a hop. The
handshake still authenticates both ends. `security.encrypt_site_data` turns encryption on.

[multiplexing.md](multiplexing.md) replaced the last two paragraphs.
