# The default path of a degraded read

## Problem

When a fragment's holder is dead, the needle can be decoded from four local fragments or fetched from the other site.
The default was the fetch, by reasoning alone: one seek against four.

## Measurement

`BenchmarkDegradedRead`: 2 x 8 nodes, a 20 ms link, one node dead, 300 reads/s of images and clips with uniform keys, no
caches, and 7 ms added to each disk read. The added time does not queue as a real disk's would.

| path | image read p99, healthy | with the holder dead | in the 2 s after its death | disk reads | link bytes per degraded read | server CPU per read |
|---|---|---|---|---|---|---|
| remote, two runs | 19; 39 ms | 35; 33 ms | 69; 62 ms | 1 | 297; 773 KB | 2,404; 2,412 µs |
| decode | 16 ms | 20 ms | 30 ms | 4 | 0.3 KB | 2,452 µs |

No read in these runs failed. A first run of `decode` is left out: another cluster started on its cores, and reads were
refused. The disk reads are by construction. Bytes per read vary with the few clips among the 200 to 500 degraded reads.

## Choice

`decode`. It takes about one seek's time, since the four run in parallel, and it does not depend on the link. The
argument from seeks had ignored how few reads are degraded: one dead store of N adds 3/N to the reads of converted
volumes, which is 0.2% with 1,500 stores. With 8 it is 37%, so a small site whose hard disks are nearly saturated should
choose `remote`.
