# Four low-level optimizations between separate machines

## Problem

`vmsplice`, raw socket calls, the restart for timer slack and the CRC assembly had been measured only on loopback, without encryption
in a site. The rule, fixed beforehand: each stays only if it gains 10% between separate machines.

## Method

Commit `024e6c6`, and four builds of it with one optimization off. Six virtual machines with 2 AMD EPYC cores ran 2 x 3 nodes with CUBIC, plain
HTTP and `encrypt_site_data`. The directories and the generator had their own machines. The network is tunnelled, with 60,000-byte packets,
and is slower than a real one. Each run was 15 s of the production mix at 600 requests/s, on freshly started nodes. Four rounds rotated the
order of the builds. No request failed.

The figures are the six nodes' CPU time per request in µs: the median and the range.

| turned off | through a non-holder | gain | direct reads | gain |
|---|---|---|---|---|
| nothing | 2,089 (2,054 to 2,231) | | 1,287 (1,220 to 1,322) | |
| `vmsplice` | 2,048 (1,878 to 2,250) | none | 1,194 (1,086 to 1,314) | none |
| timer slack | 2,182 (2,018 to 2,267) | 4% | 1,347 (1,304 to 1,420) | 5% |
| CRC assembly | 2,198 (2,121 to 2,287) | 5% | 1,331 (1,220 to 1,390) | 3% |
| raw socket calls | 2,320 (2,124 to 2,432) | 11% | 1,373 (1,275 to 1,422) | 7% |

Every range overlaps the first row's, so the table ranks the four and little more.

## Choice

- **`vmsplice` is removed.** It was also off under TLS and BBR, and the pages that sockets kept alive escaped `memory_limit`.
- **The CRC assembly is removed** in favour of `hash/crc32`.
- **The restart is removed.** The generated systemd unit sets `TimerSlackNSec` instead, so only processes outside systemd lose the gain.
- **The raw socket calls stay,** narrowly: they pass on the route that most reads take.

Commit `024e6c6` has the removed code.
