package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// Calls that change a running node's disks. A node sends the first three to a leader, which sends the last two to the store.
var (
	// GetMaintenanceRevision returns a number that grows with each drain, undrain and change of the resync limits.
	GetMaintenanceRevision = NewDirectoryMethod[Empty, uint64]("GetMaintenanceRevision", AllowNodes|LeaderOnly)
	// DrainDisk's progress is DiskStatus.ShardCount, which falls to zero.
	DrainDisk = NewDirectoryMethod[DrainDiskRequest, Empty]("DrainDisk", AllowNodes|LeaderOnly)
	// RemoveDisk answers errcode.Conflict for a disk that works and holds shards, or that may hold a last shard.
	RemoveDisk = NewDirectoryMethod[DiskRequest, Empty]("RemoveDisk", AllowNodes|LeaderOnly)
	AddDisk    = NewDirectoryMethod[AddDiskRequest, Empty]("AddDisk", AllowNodes|LeaderOnly)

	// OpenDisk succeeds at once for a path that the store already uses.
	OpenDisk = NewNodeMethod[OpenDiskRequest, Empty]("OpenDisk", AllowLocalDirectory)
	// ReleaseDisk makes the store stop using a disk. It waits for no operation on the disk, and removes none of its files.
	ReleaseDisk = NewNodeMethod[ReleaseDiskRequest, Empty]("ReleaseDisk", AllowLocalDirectory)
)

// DiskRequest names a disk of a node by its path or its ID. Force overrides the checks that protect last shards and uploads.
type DiskRequest struct {
	Node  string `cbor:"Node"`
	Disk  string `cbor:"Disk"`
	Force bool   `cbor:"Force"`
}

// DrainDiskRequest starts or stops moving a disk's shards away.
type DrainDiskRequest struct {
	DiskRequest
	Draining bool `cbor:"Draining"`
	// BaseRevision, unless nil, is a result of GetMaintenanceRevision. The request replaces no later setting.
	BaseRevision *uint64 `cbor:"BaseRevision,omitempty"`
}

// AddDiskRequest names an existing directory on a node.
type AddDiskRequest struct {
	Node string `cbor:"Node"`
	Path string `cbor:"Path"`
	// IsFlash applies only to a path that the node's settings do not list.
	IsFlash bool `cbor:"IsFlash"`
}

// OpenDiskRequest is an AddDiskRequest for the node's current process.
type OpenDiskRequest struct {
	AddDiskRequest
	Process cluster.ProcessID `cbor:"Process"`
}

// ReleaseDiskRequest names a disk of a store process.
type ReleaseDiskRequest struct {
	Process cluster.ProcessID `cbor:"Process"`
	Disk    cluster.DiskID    `cbor:"Disk"`
	// RefusedPath, if set, names an added disk that the process could not open.
	RefusedPath string `cbor:"RefusedPath,omitempty"`
}

// MaxReservation bounds CheckRestartRequest.Reservation.
const MaxReservation = 24 * time.Hour

// CheckRestartRequest names a node or directory member, or else all nodes of a rack.
type CheckRestartRequest struct {
	Name string `cbor:"Name"`
	Rack string `cbor:"Rack"`
	// Reservation, if the restart is safe, is how long other checks count each of the nodes as stopped, unless it restarts sooner.
	Reservation time.Duration `cbor:"Reservation"`
}

// ReleaseRestart ends the reservations of the nodes.
var ReleaseRestart = NewDirectoryMethod[CheckRestartRequest, Empty]("ReleaseRestart", AllowNodes|LeaderOnly)
