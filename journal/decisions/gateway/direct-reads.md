# Direct reads without a map of the volumes

## Problem

Among 4,100 nodes a random gateway almost never holds the object, and a proxied image costs the nodes three times a direct one. The Go client cached 65,536 volumes for 30 s, and
answered a miss with a proxied read plus a lookup that called a holder. With 43 million volumes most reads miss. The balancers always proxied, on a new connection.

## Options

| option | outcome |
|---|---|
| a map in each balancer | not built: gigabytes, an exporter, and a stripe's holder depends on the sequence number |
| placement by a hash of the ID | not built: issued IDs, repairs and full disks all break it |
| a lookup cache in the balancers | not built: it needs ranges and invalidation, and the simulation below hits at most 30% |
| Lua or njs | not built: a second file and, for nginx, another module |
| **ask any gateway,** which has the map already | chosen: one small exchange, and the bytes travel once |

**The Go client** sends the read itself with `Haystore-Routing: direct`, so hedging and failover cover the lookup. It caches the redirect for an hour, because a former holder reports itself.

**The balancers** use a separate request, `/gateway`. It reads no disk, so it can have a timeout of 100 ms, and replaces the TCP handshake as the test for a dark site. A gateway of the previous release
answers 404, which like any failure selects the old route. nginx uses `auth_request`. HAProxy 2.6 has no subrequest, so its first attempt is the lookup, which stores the name in a map and always "fails".

**Viral objects.** A holder refuses direct reads of one needle beyond 32 MB/s. That alone would bring it every refusal, so each gateway also refers only its share of that rate to the holders.
That alone would not do either: each gateway's first lookup of a new clip would send 4,100 downloads to two nodes.

## The client at the target size

`go test ./client -run TargetSize -v -routing.rate N -routing.duration 10m` runs the real client in virtual time against a model of 4,100 nodes and 43 million volumes.
The workload is a guess: a quarter uniform, and the rest Zipf by age over generations of 16,400 volumes. Every read was direct.

| reads/s of one client | redirects per read | new connections per read |
|---|---|---|
| 10 | 0.97 | 0.76 |
| 100 | 0.83 | 0.07 |
| 1,000 | 0.70 | 0.00 |

So the cache matters little there, and a cheap miss matters. A measured cluster has few volumes, where the cache always hits; the nginx route, with a lookup for each read, is the better estimate for a large site.

## First measurement

`haystore-lab compare routes --rate 4000 --server-cores 20`, 2 x 42 nodes, three alternating runs on an idle VM with 32 vCPUs, before the changes to uploads. Only the Go client sent keys.

| node µs per request of the mix | `0bd3ce0` and its recipes | now |
|---|---|---|
| any gateway | 2,289 (2,071-2,635) | 1,851 (1,759-2,114) |
| the generator's complete map | 1,242 (1,231-1,439) | 1,116 (1,084-1,572) |
| Go client | | 1,577 (1,509-1,624) |
| nginx | 2,772 (2,470-2,895), and 517 in nginx | 1,348 (1,266-1,386), and 421 in nginx |
| HAProxy | saturated: 1,876 to 3,381 in HAProxy | saturated: 2,720 to 3,508 in HAProxy |

Routing alone gives 1.66 (first against second row). The second row has the vector CRC, about 1.1, and the first also the first call on the read's goroutine, about 1.1 more.
Both ranges overlap, and both rows include every other change since the release, so neither gain is established by itself.

The ID is still parsed twice, which costs 0.14 µs. A miss still probes the page cache twice, which is one `cachestat` before a disk read. A local disk read keeps its goroutine, because a blocked `pread` cannot yield to a hedge.

## Failover

`BenchmarkScreensInDarkSite -load.peak 300` on three cores of a busy VM; the longest wait in ms of each outage. No screen failed. The last row ran after the others.

| recipe | HAProxy | nginx |
|---|---|---|
| a new connection for each read | 568, 672, 534 | 208, 230, 227 |
| lookup of 100 ms, then two connects of 100 ms | 721, 816, 984 | 327, 522, 321 |
| **then two connects of 50 ms** | 558, 510, 355 | 247, 277, 253 |

Going straight to the other site after a lookup's timeout would be faster, but would move an overload there without the retry budget.

## The balancers' own cost

Single runs against a static server on the busy VM, in µs per image; the same configuration varied by 40% between runs.

| | old recipe | new |
|---|---|---|
| nginx, 3 gateways | 430 | 257 |
| nginx, 4,100 gateways | 770 | 1,692, presumably from its linear searches of upstreams and idle connections |
| HAProxy, 3 gateways | 1,403 and 2,076 | 2,024 and 2,090 |
| with buffers of 64 KiB | | 1,109 |
| without glibc's trimming of the heap | | 927 |

Half of HAProxy's time is in `memmove` over its 256 KiB buffers, which glibc keeps returning to the kernel. Smaller buffers could not repeat a half-received image.
Splicing, TCP between the hops, a larger send buffer, and dropping `wait-for-body` or the lookup's retry gained nothing. HAProxy was not run with 4,100 servers.

## Beside SeaweedFS

`compare routes` at 08eeaac1, with the changes to uploads: node µs per request of the mix, in three alternating runs.

| route | haystore | `0bd3ce0` | SeaweedFS 4.53 |
|---|---|---|---|
| Go client, with keys | 2,070, 1,362, 1,336 | | |
| a holder | 1,739, 1,326, 1,289 | 1,573, 1,572, 1,329 | 1,681, 1,539, 1,438 |
| any gateway | 2,371, 1,973, 1,876 | 2,466, 2,300, 2,035 | |

The client's median is 59% of the release's proxied mix, and 88% of SeaweedFS's direct one. Both targets are 50%. The directories take about a fifth more than the release's.
HAProxy still saturates at 4,000 requests/s.
