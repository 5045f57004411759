// Package iosched is the queue of one disk.
//
// Images and appends go to the kernel at once, so that the disk can reorder them. Clips and background work are cut
// into pieces. One piece runs at a time, clips first, and only while no image or append is pending. So an image waits for
// at most one piece, and a transfer that nothing interrupts stays sequential. No class starves. A scheduler has no
// goroutine, and no timer unless a piece is waiting. See journal/decisions/store/disk-queue.md.
//
// # Classes and rates
//
// The queue measures the disk's seek time from its reads. Work reaches the disk as follows:
//
//   - Appends, and reads of up to 1 MiB: at once.
//   - Larger reads, on a disk that seeks: in pieces of 512 KiB, while none of the above is pending; in one piece once
//     they have waited for 10 seek times.
//   - Repairs, then rewrites, then scrubbing: in pieces of 512 KiB, while nothing else is pending, past the page cache.
//   - A purge's blocks, index files, and the syncs of these and of a job's output: one at a time, while nothing else is
//     pending, once the disk has had time to empty its write cache.
//
// On a saturated disk, a repair gets a tenth of the time.
//
// Beside foreground work, background work runs in bursts that transfer for max_share of the time: 50 MB/s on a hard
// disk, and twice that for repairs. While the cores are more than 40% busy, faster disks get those rates too, and above
// 60% a scrub slows down further, to a sixth at most. Rewrites on a flash tier always get twice max_share of its time.
// A flush of the disk's write cache blocks all reads, so background writes run at most 8 MiB ahead of the platter, and
// 2 MiB on a disk that takes appends.
//
// A cached byte of an image saves about nine times the disk time of a cached byte of a clip, so a clip enters the page
// cache on one disk read in nine.
package iosched
