# Slow clients

## Problem

A transfer held its whole object in memory for as long as its client took. A hundred phones at 50 KB/s therefore closed a gateway to all clips,
and a thousand in each direction need 8 GB.

| option | verdict |
|---|---|
| send an upload to the stores as it arrives | a volume's log would wait for its slowest client |
| read a download from its store in small pieces | multiplies the seeks |
| spool every transfer | two more copies for fast clients too |
| **spool only while more than half of the memory is in use** | built; the others were not |

An upload needs no test of slowness: it arrives in memory if half stays free, and otherwise in the spool. A download moves there once it has waited
20 ms for its client.

## What else held memory

- **Socket buffers** grow to 4 MiB for a slow client. `TCP_NOTSENT_LOWAT` bounds them. Set on Go's listener it had no effect, although a Python listener
  passed it on, probably because Go listens with MPTCP. It is now set on each connection.
- **TLS** waited inside a write that referred to the object's bytes. Each piece is now encrypted first.
- **Spliced pages** are gone ([low-level-optimizations](../system/low-level-optimizations.md)), and a large buffer that the pool drops returns its pages at once.

With `memory_limit=256MiB` and 56 clients that send 16 MB clips, these changes left a peak of 364 MiB. With the receivers' bound on appended records, the
new writer and smaller least budgets it was 170 MiB. Those were not measured separately.

## Result

One run of `BenchmarkSlowClients` at `035e744`, on a 32-core virtual machine whose page cache held the spool. All 2,000 transfers start at once.

| | without slow clients | with them |
|---|---|---|
| failed transfers and other requests | 0 | 0 |
| gateway's peak memory, of 2 GiB | | 1,221 MiB |
| image read p50, p99 | 0.9, 2.3 ms | 1.0, **53 ms** |
| image upload p50, p99 | 23, 26 ms | 23, **257 ms** |

Both p99 figures miss their limits. The likely cause is the 4 GB that the transfers' first and last seconds each move. The benchmark now reports those phases
separately, but has not been run since. A spool on a hard disk was not measured.

## Bursts

A second run separated the phases ([failures.md](../../../docs/reference/failures.md#slow-clients)). Image reads miss only while all transfers start or end together. Clips that waited for memory also held units of the CPU's limiter.
These are single runs with 200 transfers in each direction:

| image read p99, upload p99, ms | at the start | meanwhile | at the end |
|---|---|---|---|
| clips release their unit when memory is short | 114, 146 | 3, 32 | 120, 344 |
| separate limiters, with a lower target delay, for clip reads and for spooled uploads | 50, 138 | 8, 40 | 116, 656 |

Only the limiter for reads was kept. The full run's upload p99 of 201 ms between the bursts is absent here. The suspect is the writeback of the spool to the disk that the stores share; that was not tested.
