# CRC32C with vector instructions

## Problem

Checksums took 9% of a node's CPU time on the mix. Each read is verified, and each upload five times.

## Options

| option | result |
|---|---|
| `klauspost/crc32` | no faster than the standard library |
| skip the check for records that were verified on entering memory | not built: a bit that flips in memory would be served |
| fold with `VPCLMULQDQ`, with software prefetch | chosen |

The standard library interleaves three short streams, which presumably defeats the prefetcher. Folding reads in order.
It stops at one 256-byte block, which the `CRC32` instruction finishes, so it needs two constants and no reduction step.

`go test -bench UpdateChecksum ./internal/needle`, 64 KiB chunks, on a busy EPYC of family 26, with the first version,
which had only the AVX-512 loop:

| GB/s | in cache | from memory |
|---|---|---|
| standard library | 19.5, 19.8 | 4.7, 4.7 |
| folding | 36.8, 37.7 | 10.2, 11.3 |

The benchmark machine turned out to be of family 25, so an AVX2 loop followed. Its gain on the mix there was 4%, which is
within the noise ([wake-ups.md](../system/wake-ups.md)). Other processors use the standard library.

[low-level-optimizations](../system/low-level-optimizations.md) has later figures between separate machines, and what was removed because of them.

The assembly returned with [direct reads](../gateway/direct-reads.md), where checksums were a quarter of a clip's cost. `klauspost/crc32` 1.3.0 still disables its vector code for CRC32C.
