# Size limits and full directory disks

A code review noted that an RPC reply above 64 MiB failed without a clear error, and directory members had exited in some
runs, probably on a full disk. Neither had been reproduced.

## Which messages can reach a limit

The server closed the connection instead of sending an oversize reply. The client took that for a restarted peer, closed
its idle connections and called again. It now gets `CodeInvalid` with the size, once.

At 10 million volumes, 1,500 nodes of 12 disks per site and 14,400 copies per node, with names of 63 characters:

| message | bound |
|---|---|
| site status with every disk, each with 200 characters of evidence | 9.0 MiB |
| inventory, with all of a node's copies on one disk | 2.4 MiB |
| the largest delete batch | 3.9 MiB |
| forwarded peer reports, 256 from every node | 36.4 MiB |
| routes, lease updates, sync, volume and object listings | paged: 8,192 records; 2 MiB; 512 KiB; 8 MiB; 1,000 headers |
| Raft's batches | 32 MiB and one append |

The first four are encoded by `TestUnpagedMessagesOfTheLargestSiteFitAFrame`; the others were read from the code.

**The limit that real data reached was another one: 8 MiB for a Raft command.** A backup's page ends once it *exceeds*
8 MiB of tombstones, and a restore sent each page as one command. So no backup with a page that had ended for that reason
could be restored. It takes 8.4 KB per volume: about 2% of the 230,000 images of a full one. Every test had tiny volumes.
Smaller pages in `backup` would not have helped existing files, so the restore splits its pushes at 1 MiB.

A volume's tombstones take up to one bit per needle and are never split, so they depend on the needles per volume and not on the
size of the cluster. A survey page of 100 volumes passes 64 MiB at 5.4 million needles each, or objects of 6 KB in
volumes of 32 GiB. One volume passes 8 MiB at 67 million needles. Both figures are computed. Writers therefore close a
volume at 4,194,304 needles. Volumes that were written before may have more.

## A full disk

On a tmpfs of 64 MiB, and with injected `ENOSPC`:

| write that fails | before |
|---|---|
| Pebble's log | a panic, "fatal commit error: no space left on device"; not at once, because the log is preallocated |
| the flush at a start | Pebble retried within `Open`, with 3,970 error lines in 10 s, and SIGTERM did not end it |

| option | result |
|---|---|
| turn the panic into an error | does not cover flushes, whose errors reach no caller |
| stop on `ENOSPC` in Pebble's background error handler | a second mechanism beside the panic; not built |
| keep serving reads without writes | a member has to write its term and stamps to take part; not built |
| exit in `vfs.OnDiskFull` | Chosen. One place covers every file, and a crash is already safe. |

The price: a compaction that lacks space now ends the member, where Pebble would have retried it. The handler also removes
an incomplete snapshot, which a start discards only after it has written.

All five disks of a site were then filled under `audit load`. Four members exited with the message, the first after about a minute,
and a start on the full disk exited at once. With space, all five were ready again. 3,768 uploads gave no violation, nor did a
sweep. Whether the earlier exits had this cause is not known.

## Findings that were not defects

- **Stamps of removed members stay.** A leader that has not applied a removal may count the member's acknowledgement, and
  learns of its restart only from the stamps of the others. They cost about 35 bytes per replaced disk in each envelope.
- **`lease.Options.Simulation`** serves `haystore-scale`, which needs the real lease client without its tombstones.
- **`TestInvalidProposalsAreRefused` timed out under the race detector** in five of five runs. Its 8 MiB command took 0.8 to
  1.3 s in a group of one (73 to 196 ms without the detector), against the test's election timeout of 300 ms, so each leader was
  deposed before it had applied the command. That command now has its own test with a longer election timeout.
