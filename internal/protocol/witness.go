package protocol

import (
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// Calls with which a restarted directory verifies its history while the other site is unreachable.
var (
	// GetVerifiedBranch returns the branch that the member has verified. It needs no quorum.
	GetVerifiedBranch = NewDirectoryMethod[Empty, HistoryBranch]("GetVerifiedBranch", AllowLocalDirectory)
	// ConfirmDisks is an operator's statement that the directory has its current disks, and has not been replaced.
	ConfirmDisks = NewDirectoryMethod[Empty, Empty]("ConfirmDisks", AllowNodes|PrefersLeader)
)

// MaxWitnessPause is the longest pause after which a process may still count as a witness of its directory's latest state.
const MaxWitnessPause = 3 * time.Second

// MaxWitnessAge is how long a process stays a witness after it has last followed its directory. One that is cut off misses deletes.
const MaxWitnessAge = time.Minute

// HistoryBranch identifies a part of a directory's Raft history within which no committed entry is lost.
type HistoryBranch struct {
	GroupID uint64 `cbor:"GroupID"`
	Term    uint64 `cbor:"Term"`
}

// DescribeUnconfirmedDisks explains why site serves nothing, and names the remedy.
func DescribeUnconfirmedDisks(site cluster.Site) string {
	return fmt.Sprintf("site %[1]s has restarted without reaching site %s or enough of its own nodes, and may have old disks: restore the link and start the nodes, "+
		"or if its disks are current and it has not been replaced, run \"haystore admin confirm-disks --only-site %[1]s\"", site, site.GetPeer())
}
