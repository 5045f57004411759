# The gateway's HTTP server

## Problem

CPU per cached read decides how many servers are needed. The target is 1.4x nginx, which verifies nothing and uses
`sendfile`. A needle's content is not contiguous: a 4-byte sum follows each 64 KiB chunk, so a response is a list of
pieces.

## Options

A probe served a fixed body from memory in 64 KiB pieces with the gateway's six headers and timeouts, and no
checksum. Server on 4 cores, `wrk -t4 -c64 -d2s` on 4 others, three interleaved rounds. The machine was heavily loaded
by other work (load average 25 to 90 on 32 cores), so only the ratios mean anything. Server CPU per request:

| | 4 KB | 150 KB |
|---|---|---|
| nginx, `sendfile` | 19.2, 22.5, 20.3 µs | 56.9, 58.5, 59.7 µs |
| `net/http`, one `Write` per piece | 46.2, 52.0, 48.6 µs | 107.1, 103.4, 97.4 µs |
| fasthttp, pieces copied into its body buffer | 23.7, 24.7, 26.9 µs | 80.2, 91.3, 82.3 µs |
| fasthttp behind `httpserver`, one `writev` | 21.6, 23.6, 27.2 µs | 62.8, 66.8, 63.3 µs |

`net/http` misses the target before any storage work. fasthttp alone halves the cost at 4 KB, and avoiding its copy
takes off a further quarter at 150 KB. The price is that there is no HTTP/2, which a CDN or proxy in front supplies.

## Getting one writev out of fasthttp

fasthttp has its own `writev`, but only for a single body slice on a bare `*net.TCPConn`. The first plan was a body
stream whose `WriteTo` flushes fasthttp's `bufio.Writer` into a connection wrapper. That fails: `WriteTo` receives a
length-checking wrapper without `Flush`. And fasthttp holds responses back while pipelined requests wait, so a handler
that writes to the socket itself would reorder them.

What works is a write buffer of one byte. Every header then reaches the wrapper at once, which keeps it until the body
stream supplies the pieces. `TestPipelinedResponsesKeepTheirOrder` pins this.

## What fasthttp 1.80 does, from its source

| behaviour | consequence |
|---|---|
| A body short of its `Content-Length` ends with a plain `io.EOF`. | The gateway counts bytes. Otherwise it would acknowledge a truncated upload. |
| With streaming, `MaxRequestBodySize` is no limit, only how much (up to 8 KiB) is read before the handler runs. | It is 1, and the gateway enforces the limit. I took waiting for one byte to be harmless. A process-level test showed that it is not: a client that sent only the headers of an oversized upload got 408 after 10 s instead of 413. Zero selects the default, so every request with a length is now given an `Expect` header, whose handler runs earlier, and the unrequested `100` is dropped. |
| Multipart forms are parsed into temporary files before the handler runs. | Turned off. |
| The chunk parser does not always wrap the connection's error. | Found by a test: a link outage between chunks gave 400, not 503. The connection now records why it ended an upload. |
| `100 Continue` is sent before the handler runs, unless `ExpectHandler` refuses. | The checks that need no body run there too. |
| Up to 256 KiB of an unread body is skipped; beyond that the socket is closed at once. | Closing with unread input sends a reset that can destroy the refusal, so the wrapper half-closes and discards for 2 s. |
| `ReadTimeout` and `WriteTimeout` cover a whole request. | Useless for 4 GiB. Bodies have an allowance that time uses up and bytes refill, which ends both stalled and trickling clients. |
| Any accept error but a timeout ends `Serve`, EMFILE included. Its connection limit answers without `Retry-After`. | The listener retries, and stops accepting at the limit. |
| `Shutdown` never closes an active connection. | The listener resets them after `shutdown_timeout`. |
| Log messages can quote the request line. | Only their format strings are logged. |

## The whole read path

One object read directly from its holder in `haystore dev`, against nginx in the same run and on the same 4 cores
(`wrk -t4 -c64 -d2s`, three interleaved rounds, load average above 100):

| | 4 KB | 150 KB |
|---|---|---|
| nginx | 18.5, 19.6, 19.3 µs | 49.0, 52.1, 54.5 µs |
| haystore at 44b2002 | 28.6, 32.7, 30.3 µs | 84.0, 84.8, 85.6 µs |
| ratio of medians | 1.57 | 1.63 |

That misses 1.4. In an earlier 4 KB profile, system calls took 60% of the time, 41% in the write alone. The store's
read took 12%, verifying the ID 5% (3% in parsing it, which has the path's only allocation), and setting headers 3%.
At 150 KB the probe above was within 1.1x of nginx, so most of the gap is presumably the copy out of the page cache
and the checksum.
