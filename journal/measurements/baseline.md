# The baseline

Commit `8af1a48` is the first that ran the main job with every default on. Later speed work is measured against it.

```sh
haystore dev --dir /tmp/c
haystore bench --cluster /tmp/c --rate 2000 --duration 60s --read-back
```

One run on an otherwise idle VM: 32 vCPUs of an AMD EPYC (family 25), 125 GB, Linux 6.18, one virtual disk. The cluster
had 2 x 8 nodes, 10 directory members and a 20 ms link, and nothing was pinned.

| class | requests | misses | p50 ms | p99 ms | max ms |
|---|---|---|---|---|---|
| image read | 104,224 | 0 | 0.58 | 2.97 | 102.9 |
| clip read | 2,740 | 0 | 3.36 | 16.45 | 104.5 |
| range read | 2,689 | 0 | 0.85 | 3.88 | 124.7 |
| read of a deleted object | 513 | 0 | 0.46 | 1.40 | 7.9 |
| image upload | 7,386 | 0 | 23.02 | 28.37 | 92.0 |
| clip upload | 411 | 0 | 33.53 | 98.24 | 120.8 |
| delete | 1,948 | 0 | 25.87 | 30.50 | 39.7 |

Goodput was 1,998 requests/s (506 MB/s) on 2.69 cores: 1,347 µs per request. No answer was wrong, and all 9,069 objects
were read back. [docs/reference/performance.md](../../docs/reference/performance.md) has this commit beside SeaweedFS and the present code.
