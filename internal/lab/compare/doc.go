// Package compare runs haystore, an older build and tuned SeaweedFS alternately under the same verified load,
// and prints medians and ranges as a Markdown table. Its production subcommand measures them on emulated hard disks.
// By itself it measures CPU cost with data in memory, with nginx and fio as limits.
//
// # Runs of the production benchmark
//
// A system starts on new disks and is loaded, which takes one minute for haystore and two for SeaweedFS. Consecutive
// rates, and profiles with the same disks and workload, share the loaded system until one of them injects a fault. Each
// repeat starts anew.
//
// A fault begins with the measured time, so its detection counts. Only the site goes dark before the warmup. A paused
// or dead node's gateway gets no requests.
//
// --search tries rates for 20 s each after a warmup of 5 s, and confirms the highest for --duration. A rate that fails
// its confirmation is lowered by 12%. --limit-factor relaxes the latency limits, for a comparison with a system that
// meets them at no rate.
//
// The settings are:
//
//   - Servers: 2 x 7 nodes, each with 2 hard disks, one flash disk of 2 GiB, and 1 GiB of memory including the page
//     cache; a 20 ms link.
//   - Requests: the production mix, to any gateway; uploads come in bursts of 4 on average.
//   - Cold reads: A quarter of the reads go to 12,000 erasure-coded objects, equally often to each disk. Their files
//     are evicted from the page cache every second.
//   - Other requests: Reads follow Zipf's law over the newest 1,000 objects (70%) and 1,000 popular ones (30%). Deletes
//     go to the newest 1,000.
//   - Scaled down: Volumes have 128 MiB, so that they fill during a run. A scrub_period of 20 s keeps scrubbing busy,
//     and max_scrub_rate holds it to 16.5 MB/s per disk, which verifies 20 TB in 14 days. Without flash, a volume is
//     converted as soon as it is sealed. dark-site has a repair_grace of 1 s.
//   - At the start: The flash disks are full to their threshold, the open volumes have evenly spread lengths, and the
//     popular objects are cached.
//
// All other settings are the defaults. A build without a flash tier runs on the hard disks alone. The bytes between an
// object's stamps are periodic, so that the emulator can compress them; neither system compresses.
//
// A run counts only in steady state. It misses its targets if scrubbing reaches less than 85% of its rate, if the
// conversion of more than 15 s of uploads and two volumes is pending at the end, or if cold reads cause fewer than 0.95
// disk reads each.
//
// Each file costs a few syncs whatever its size, so the small volumes overstate that cost of conversion 256 times.
//
// The link delays TCP streams in a proxy, so uploads meet no slow start and no loss. SeaweedFS cannot place two copies
// in each site, so it could not share the packet-level link.
//
// # Disk time by cause
//
// The emulator classifies each transfer by what a disk can see, so the figures mean the same for every system.
// Each cause has its transfers, and then their typical origin:
//
//   - Random reads: begin where no recent large read ended; images, and the beginnings of clips.
//   - Sequential reads: resume a recent read, or go on beyond 1 MiB; scrubbing, jobs, and the rest of clips.
//   - Small writes: less than 512 KiB; appended images, and metadata.
//   - Large writes: 512 KiB or more; jobs, and appended clips.
//   - Journal writes: to ext4's journal; syncs that change metadata.
//
// The computed limit is the least disk time that the same work needs: 12.2 ms of positioning for each cold read, and
// 200 MB/s for those reads, scrubbing, 3 bytes of stripes per byte uploaded and, without flash, four copies of each
// upload.
//
// # Settings of the comparison of CPU cost
//
// haystore and SeaweedFS run with:
//
//   - Servers: 2 x 4 nodes, 10 directory members; for SeaweedFS, 8 volume servers in 4 racks, 1 master.
//   - Copies: 4, all synced; for SeaweedFS, 4 (replication 030, fsync=true); version 4.18 syncs only one.
//   - Link: emulated, 20 ms, encrypted; for SeaweedFS, none, with the same latency limits.
//   - Authentication: tokens and mutual TLS; for SeaweedFS, none.
//   - Tuning: defaults, 4 GiB volumes; --haystore-arg adds more; for SeaweedFS, GOGC=off GOMEMLIMIT=512MiB GOMAXPROCS=2
//     (--seaweedfs-env), -index=memory -hasSlowRead=false -readBufferSizeMB=1, raw PUT, file IDs in batches of 16,
//     volumes created in advance.
//
// # The aged fleet
//
// Rates per hard disk are real. Sizes and durations are divided by 1,440, so a day lasts a minute; --duration sets
// another length.
//
// Each item has the value of the fleet, and then that of the benchmark:
//
//   - Peak: 4 hours with 1.39 uploads/s per disk; 10 s, after 2 s of its reads.
//
//   - Off-peak: 20 hours with 0.29 uploads/s and 40% of the reads; 50 s.
//
//   - A site's flash: 1,500 x 4 TB: 12 days of uploads; 7 x 463 MB.
//
//   - volume_size: 32 GiB; 11 MiB, or half the scaled size, and for old stripes 128 MiB.
//
//   - store.cache_size: 64 GiB; 7.6 MiB, and the page cache is emptied every second.
//
//   - convert_after: 7 days; 7 minutes.
//
//   - Old stripes on a disk, and erase_deadline: 17.6 TB and 30 days; 509 MB and 450 s.
//
//   - A purge and a scrub may wait for the end of a peak for: 1 day and 3 days; 15 s and 11 s.
//
//   - scrub_period: 30 days; the time for the stored bytes at 6.8 MB/s.
//
//   - Gateways that take uploads: all, 17 a second each; one without a store in each site, 19 a second.
//
//   - Loading. 13,900 cold objects become stripes on hard disks. Then 29 days of images and 6 days of clips and deletes
//     pass through flash, on untimed disks.
//
//   - Ages. An object's age is the number of later uploads. Under the steep curve its read rate is proportional to (age
//
//   - 0.5 days)^-1.5. Under the f4 curve it falls 549 times in the first year. A read of anything older than the
//     loaded days goes to the next cold object. In aged-*-4100, each day of loaded objects gets the reads of 2.73 days;
//     the uploads per disk stay the same.
//
//   - Popularity among recent objects is log-normal, with a sigma of 1.5.
//
//   - Deletes are a quarter of the uploads. A third of them hit the old stripes in turn, so that each is purged in
//     every cycle, and a disk purges as many needles per second as a full one. A recent volume gets its deletes on one
//     day in 23, and so is purged as seldom as by default.
//
// Latencies are those of the peak, unless they are marked off-peak. The other figures are:
//
//   - % of reads on hard disks: runs of reads between 48 KiB and 1 MiB that the emulator saw, per read of an image or a
//     range of that size.
//   - % of images on hard disks: the stores' own count for each image read, which leaves out decodes and background
//     work.
//   - % of image reads above the limit: slower than the profile's p99 target, or failed; 1% meets the target.
//   - Cold image read p99: of the cold objects, each of which takes a seek.
//   - Hard disk TB a year: the day's transfer of one disk, clients' reads included.
package compare
