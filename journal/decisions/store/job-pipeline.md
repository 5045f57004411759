# One pipeline for repair, compaction and conversion

## Problem

Replica repair, compaction, conversion, stripe compaction and fragment repair all copy needles from unreliable sources.
Reported failures of similar systems are mostly one such path that forgot one check.

## Who moves the bytes

Disk traffic to convert V live bytes, by counting; only the second was built.

| option | source reads | writes | read back | parity inputs | total |
|---|---|---|---|---|---|
| each target pulls for itself, parity holders from the finished data fragments | V | 1.5 V | 1.5 V | 2 V | 6 V |
| a coordinator reads once, encodes and feeds all six | V | 1.5 V | 1.5 V | 0 | 4 V |

The coordinator's network carries up to 2.5 V, but a site runs many jobs with different coordinators. Encoding is not a
limit: 48 GB/s on one core, in cache. Both sites converted a 601 MB volume at once on one shared virtual disk in 3.4 s and
3.7 s. Twelve `dd` processes took 4.9 s for the same direct reads and writes just afterwards; the machine was very busy,
so this shows only that the pipeline is not far from the disk.

Targets pull over ordinary calls rather than receive a stream. A paced target can be silent for seconds and so can a
paced source, so a stream would need its own keep-alives in both directions. Likewise a source read returns what one turn
of the scheduler allows, so its timeout tells a stalled store from a busy one.

## Plan first

The coordinator builds the targets' indexes before it reads a record. Every target is then a plain byte sink with an
exact reservation, and its read-back checks the bytes against an index that was not derived from them. The catch is
that a copy whose index was rebuilt over a damaged region has guessed lengths, so a source sends its list of bad needles
with its index and those entries are ignored.

## Decoding is just another source

Each choice of four fragments is one more reader in the list of sources. "Try other fragments on a mismatch" and "fall
back on the other site" are then the same loop. Rebuilding two fragments reads some inputs twice, which we accepted.

## Mistakes

- Parity was verified by 64 KiB blocks before it was decoded. A test with one flipped byte in each surviving fragment, no
  two within one needle, lost a needle: it spanned a bad block of each parity. Decoding now accepts such blocks, since
  the decoded needle is verified anyway.
- The trial decode first reconstructed two whole needles per data fragment. On `haystore dev` with small volumes and 4 MB
  clips, jobs read 4.50 GB to write 2.15 GB. It now compares five ranges of 32 KiB, and in the next run, also with clips,
  jobs read 1.16 GB to write 1.74 GB. It is a sample; every byte is covered by the read-back and the transit checksums.
- One unreadable sector fails a whole 6 MiB read, so two replicas with different bad sectors could fail a batch that
  they hold between them. The needles still missing after a batch are read one at a time.

## Degraded reads

The parity holder decodes, not the gateway: it has the indexes and a lease, and one of the four ranges is already local.
With the link cut and two of nine nodes killed, 2,290 decodes of 150 KB read 4.01 times their bytes, took 2.1 ms on
average, and 27 were hedged. Decoding itself takes 10 µs. The hedge waits for three ranges and then for as long again, so
it needs no setting per kind of disk.
