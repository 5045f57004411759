// Package space accounts for the bytes of a site's disks, and decides how many of them each kind of work may take.
// It performs no I/O.
//
// # Stripes on full disks
//
// Above 95%, a stripe with four fragments gets only a fifth. If no machine outside the stripe has space for that, it
// becomes two replicas. A stripe that waits for its sixth fragment is still compacted: once its repair lacks space, the
// leader measures its garbage, including that of lost fragments. Without space on a sixth machine it becomes two
// replicas if those are smaller, and otherwise a partial stripe with as many fragments as it had, in its holders'
// reserves. The absent parity may then fill a disk to 100%. A stripe with four fragments becomes a partial one only
// after the nodes or disks of the other two were removed. A stripe that loses a data fragment before its predecessor is
// removed is rewritten in the same way, because that removal needs all four. A forced drain gives its limit to the
// repairs that precede it. A drained stripe becomes two replicas if only its own machines have space. While the volumes
// that have no shard on a responding disk of the site exceed its free space, their repairs stop at 95% too, so that
// uploads continue.
package space
