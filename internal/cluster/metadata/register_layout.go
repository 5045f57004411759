package metadata

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// RegisterLayout says which nodes of a site hold registers. Each change of that set begins an epoch. Epoch 0 stands
// for the placement of cluster version 2.
type RegisterLayout struct {
	// Revision grows with every change. An epoch is named by its first revision.
	Revision uint64 `cbor:"Revision"`
	// Epochs ascends and ends with the current one. The others may have values that are not yet transferred, or lost.
	Epochs  []uint64         `cbor:"Epochs"`
	Members []RegisterMember `cbor:"Members"`
}

// RegisterMember is one node's log of registers during a range of epochs.
type RegisterMember struct {
	Name     string           `cbor:"1,keyasint"`
	Machine  string           `cbor:"2,keyasint"`
	Rack     string           `cbor:"3,keyasint"`
	Endpoint cluster.Endpoint `cbor:"4,keyasint"`
	// LogID is zero for a member of epoch 0 that has not reported yet.
	LogID      uint64 `cbor:"5,keyasint"`
	FirstEpoch uint64 `cbor:"6,keyasint"`
	// EndEpoch is exclusive, and zero for a member of the current epoch.
	EndEpoch uint64 `cbor:"7,keyasint,omitempty"`
	// TransferredEpoch is the latest epoch to whose holders the member has sent its earlier values.
	TransferredEpoch uint64 `cbor:"8,keyasint,omitempty"`
	// IsLost is set if the log is gone, or its node was removed.
	IsLost bool `cbor:"9,keyasint,omitempty"`
	// UnverifiedEpoch is set once the node has restarted. It is the first epoch whose values the member had not transferred.
	UnverifiedEpoch uint64 `cbor:"10,keyasint,omitempty" since:"4"`
	// RedatedUnixMilli is a later leader's time, if that found EndEpoch more than MaxEpochLead ahead of its clock.
	RedatedUnixMilli uint64 `cbor:"11,keyasint,omitempty" since:"5"`
}

// MaxEpochLead bounds how far an epoch may be ahead of the clock, and still be taken for a time. Epochs never decrease,
// so one fast clock misdates all later ones.
const MaxEpochLead = 24 * time.Hour

// GetEpoch returns the current epoch.
func (l *RegisterLayout) GetEpoch() uint64 { return l.Epochs[len(l.Epochs)-1] }

// GetRevision returns zero for a nil layout.
func (l *RegisterLayout) GetRevision() uint64 {
	if l == nil {
		return 0
	}
	return l.Revision
}

// IsInEpoch reports whether the member holds registers of epoch.
func (m *RegisterMember) IsInEpoch(epoch uint64) bool {
	return m.FirstEpoch <= epoch && (m.EndEpoch == 0 || epoch < m.EndEpoch)
}

// CountUntransferred returns how many members of epoch have yet to transfer its values, and how many never will.
func CountUntransferred(members []*RegisterMember, epoch uint64) (pendingCount, lostCount int) {
	for _, member := range members {
		switch {
		case !member.IsInEpoch(epoch) || member.TransferredEpoch > epoch:
		case member.IsLost:
			lostCount++
		default:
			pendingCount++
		}
	}
	return pendingCount, lostCount
}

// FindRefillSources returns the members that may have the only copy of a value of epoch, because another one has
// restarted, perhaps with an old log. Such a value was changed before restartUnixMilli.
func FindRefillSources(members []*RegisterMember, epoch uint64) (sources []*RegisterMember, restartUnixMilli uint64) {
	var restarted []*RegisterMember
	for _, member := range members {
		if member.IsUnverifiedIn(epoch) {
			restarted, restartUnixMilli = append(restarted, member), max(restartUnixMilli, member.EndEpoch)
		}
	}
	for _, member := range members {
		hasOtherRestarted := len(restarted) > 1 || len(restarted) == 1 && restarted[0] != member
		if hasOtherRestarted && !member.IsLost && member.TransferredEpoch <= epoch {
			sources = append(sources, member)
		}
	}
	if len(sources) == 0 {
		return nil, 0
	}
	return sources, restartUnixMilli
}

// IsUnverifiedIn reports whether the member's log may have lost votes of epoch before it transferred them.
func (m *RegisterMember) IsUnverifiedIn(epoch uint64) bool {
	return m.UnverifiedEpoch != 0 && m.UnverifiedEpoch <= epoch
}

// IsSiteLoss reports whether the member stands for all logs of a site that was rebuilt at EndEpoch. It is in no epoch.
func (m *RegisterMember) IsSiteLoss() bool { return m.IsLost && m.FirstEpoch == m.EndEpoch }

// GetLossUnixMilli returns a time after every change of epoch that is lost with majority of members, or zero if none can be.
func GetLossUnixMilli(members []*RegisterMember, epoch uint64, majority int) (lossUnixMilli uint64) {
	if _, lostCount := CountUntransferred(members, epoch); lostCount < majority {
		return 0
	}
	for _, member := range members {
		if member.IsLost && member.TransferredEpoch <= epoch {
			lossUnixMilli = max(lossUnixMilli, member.EndEpoch)
		}
	}
	return lossUnixMilli
}

// CountActive returns the numbers of epochs and members, without those that only record a loss.
func (l *RegisterLayout) CountActive() (epochCount, memberCount int) {
	epochs := slices.DeleteFunc(slices.Clone(l.Epochs), func(epoch uint64) bool {
		return !slices.ContainsFunc(l.Members, func(member RegisterMember) bool {
			return member.IsInEpoch(epoch) && !member.IsLost && member.TransferredEpoch <= epoch
		})
	})
	for _, member := range l.Members {
		if slices.ContainsFunc(epochs, member.IsInEpoch) {
			memberCount++
		}
	}
	return len(epochs), memberCount
}
