# How does a substitute site reuse disks?

## Problem

A rebuilt directory already adopts any shard that an inventory reports. The first experiment therefore changed no code: seven old nodes got the
substitute's bundle, two of them 8 s before the rest (`repair_grace` of 5 s, link budget of 1 Mbit/s). Deleted and expired objects were never served, and were erased. But:

- 53.2 MB crossed the link for 48.6 MB of live data (one run). The first fragment took a volume out of the resync, and an unpaced repair copied it. No stripe remained.
- By the code, a shard counted in an audit as soon as its file had the right size.
- By the code, the erase deadline of a delete from after the substitution started again at the return, and the nodes offered their old register logs.

## Options

| option | result |
|---|---|
| report a shard only once it is verified | Not built. `erasure-status` would not see it for days, and the fragments of a stripe would arrive days apart. |
| an operator's command that pauses repairs | Not built. Forgetting it, in either direction, is costly. |
| keep the flag only in the store, and let audits ask | Not built. Every audit would list every shard of the site for days. |
| a flag in the report and the record, and a mark on the disk | Chosen. It costs one commit for each shard. |

A volume with fewer than four fragments of one stripe stays in the resync, whose job is cancelled when the fourth arrives. Other repairs wait for `repair_grace` after the volume's latest reused shard.
All disks verify in descending order of the volume IDs, so one ID records the progress.

Each site generation has its own register log. The other files of `data_dir` stay: orphans and tombstones are final, routes and cursors name their directory's incarnation, and the name table's witness is a version that both sites had.

`copy-disk` copies files and builds nothing, so it needs no network, and the stripes keep their layout. The same stripe ID then exists in both sites. Decoding never combines fragments of two sites, so their purges may differ.

## What failed

The first version verified from the mount on. Small shards were verified before the first inventory, so the directory did not see them as reused, and repaired at once: 18.6 MB for 49.5 MB (one run, with damage in needles of 900 KB). The verification now waits for the inventory.

Then three of eight runs sent 11%, 21% and 27% of the live bytes. A parity fragment that had arrived without its stripe was purged, and read its inputs from the survivor. A volume in the resync is no longer purged in place.

## Result

Link bytes until the audit passes, with 46 MB of live data, a `repair_grace` of 2 s and a budget of 1 Mbit/s: 0.8 to 1.5% in the other five runs of the old site's return, and 0.4 to 0.7% in five runs with transported disks.
