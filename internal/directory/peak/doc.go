// Package peak decides from the latency of clients' reads whether a site's hard disks are at their daily peak. It
// performs no I/O. See journal/decisions/store/peak-yielding.md.
//
// # Definition
//
// Stores report how long clients' reads spend in their hard disks. A site is at its peak from when that time per second
// exceeds 1.3 times its mean of the last day, until it falls below 1.1 times. Disks with fewer than about four reads a
// second have no peak, and neither has a constant load. A new leader starts a new mean.
package peak
