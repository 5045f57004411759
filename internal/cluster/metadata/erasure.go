package metadata

import "github.com/mipic/haystore/internal/cluster"

// KnownDisk is a disk that a node has registered. Both sites record it, so that a rebuilt directory notices its absence.
type KnownDisk struct {
	ID   cluster.DiskID `json:"ID"`
	Site cluster.Site   `json:"Site"`
	Node string         `json:"Node"`
	// IsDestroyed is set once an operator has confirmed that the disk's contents are gone.
	IsDestroyed bool `json:"IsDestroyed,omitempty"`
	// Generation counts the confirmations that the disk has refuted by returning.
	Generation uint32 `json:"Generation,omitempty" since:"4"`
}

// Supersedes reports whether d wins a merge with another record of the same disk.
func (d KnownDisk) Supersedes(other KnownDisk) bool {
	return d.Generation > other.Generation || d.Generation == other.Generation && d.IsDestroyed
}

// CopyLink says that an internal object, such as a chunk of a resumable upload, has bytes of Object.
type CopyLink struct {
	Object cluster.NeedleKey `json:"Object"`
	// CopyID is an unsigned object ID.
	CopyID string `json:"CopyID"`
	// Retry is set in the groups of RetryGroupVolume.
	Retry Retry `json:"Retry,omitzero" since:"6"`
}
