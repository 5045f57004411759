// Package diskemulator mounts ext4 file systems on emulated hard disks and flash disks. It needs root, FUSE, loop
// devices, e2fsprogs and losetup.
//
// A FUSE server holds each disk's bytes in memory and delays each request as a hard disk would. A loop device with
// direct I/O turns that file into a block device, so any program pays for the real file system's journal and flushes.
// A flash disk has the latency of that path, and a bandwidth limit. No write is lost, flushed or not. docs/develop/benchmarking.md has the
// model's limits and its fio figures.
//
// # The model
//
// A hard disk has the timing of a full 20 TB SATA disk:
//
//   - Seek: 1 + 10 sqrt(d) + 5 d ms for a fraction d of the full stroke; 8 ms on average.
//   - Rotation: 7,200 rpm; a request waits for its sector.
//   - Transfer: 200 MB/s, and 550 MB/s into the write cache.
//   - Layout: zones of 1 MiB are scattered over the platter; a request within 1 MiB of the last needs no seek.
//   - Queue: of the oldest 32 requests, the one with the least positioning time, less 2% of its wait.
//   - read-ahead: 2 MiB.
//   - Write cache: 32 MiB, written back while no read waits; a flush drains it and holds all later requests.
package diskemulator
