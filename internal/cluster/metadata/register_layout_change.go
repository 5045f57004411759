package metadata

import (
	"errors"
	"hash/crc32"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// ErrOtherBase means that a change does not apply to a layout, which a rollback can have given the revision of its base.
var ErrOtherBase = errors.New("the change of the register layout has another base")

// RegisterLayoutChange turns one revision of a RegisterLayout into a later one.
type RegisterLayoutChange struct {
	Revision uint64              `cbor:"Revision"`
	Epochs   []uint64            `cbor:"Epochs"`
	Runs     []RegisterMemberRun `cbor:"Runs"`
	// Transfers is separate from Runs, because each epoch changes the TransferredEpoch of all members.
	Transfers []RegisterTransfers `cbor:"Transfers,omitempty"`
	// Checksum is the CRC-32 of the result in CBOR.
	Checksum uint32 `cbor:"Checksum"`
}

// RegisterMemberRun is Count members of the base from index Start on, followed by Added.
type RegisterMemberRun struct {
	Start int              `cbor:"1,keyasint,omitempty"`
	Count int              `cbor:"2,keyasint,omitempty"`
	Added []RegisterMember `cbor:"3,keyasint,omitempty"`
}

// RegisterTransfers sets the TransferredEpoch of the result's members whose bits are set in Bitmap, lowest bit first.
type RegisterTransfers struct {
	Epoch  uint64 `cbor:"1,keyasint"`
	Bitmap []byte `cbor:"2,keyasint"`
}

func (l *RegisterLayout) computeChecksum() uint32 {
	encoded, _ := cbor.Marshal(l) // it holds only strings and integers
	return crc32.ChecksumIEEE(encoded)
}

// ComputeChange returns the change from base to l.
func (l *RegisterLayout) ComputeChange(base *RegisterLayout) *RegisterLayoutChange {
	change := &RegisterLayoutChange{Revision: l.Revision, Epochs: l.Epochs, Runs: []RegisterMemberRun{{}}, Checksum: l.computeChecksum()}
	baseIndexes := make(map[RegisterMember]int, len(base.Members))
	for index, member := range base.Members {
		member.TransferredEpoch = 0
		baseIndexes[member] = index
	}
	for index, member := range l.Members {
		run, identity := &change.Runs[len(change.Runs)-1], member
		identity.TransferredEpoch = 0
		baseIndex, isInBase := baseIndexes[identity]
		switch {
		case !isInBase:
			run.Added = append(run.Added, member)
			continue
		case len(run.Added) == 0 && baseIndex == run.Start+run.Count:
			run.Count++
		default:
			change.Runs = append(change.Runs, RegisterMemberRun{Start: baseIndex, Count: 1})
		}
		if member.TransferredEpoch != base.Members[baseIndex].TransferredEpoch {
			change.addTransfer(index, member.TransferredEpoch, len(l.Members))
		}
	}
	return change
}

func (c *RegisterLayoutChange) addTransfer(memberIndex int, epoch uint64, memberCount int) {
	index := slices.IndexFunc(c.Transfers, func(transfers RegisterTransfers) bool { return transfers.Epoch == epoch })
	if index < 0 {
		index, c.Transfers = len(c.Transfers), append(c.Transfers, RegisterTransfers{Epoch: epoch, Bitmap: make([]byte, (memberCount+7)/8)})
	}
	c.Transfers[index].Bitmap[memberIndex/8] |= 1 << (memberIndex % 8)
}

// ApplyChange returns a new layout, or ErrOtherBase. l may be nil.
func (l *RegisterLayout) ApplyChange(change *RegisterLayoutChange) (*RegisterLayout, error) {
	next := &RegisterLayout{Revision: change.Revision, Epochs: change.Epochs}
	for _, run := range change.Runs {
		if l == nil || run.Start < 0 || run.Count < 0 || run.Count > len(l.Members)-run.Start {
			return nil, ErrOtherBase
		}
		next.Members = append(append(next.Members, l.Members[run.Start:run.Start+run.Count]...), run.Added...)
	}
	for _, transfers := range change.Transfers {
		for index := range min(len(next.Members), 8*len(transfers.Bitmap)) {
			if transfers.Bitmap[index/8]&(1<<(index%8)) != 0 {
				next.Members[index].TransferredEpoch = transfers.Epoch
			}
		}
	}
	if next.computeChecksum() != change.Checksum {
		return nil, ErrOtherBase
	}
	return next, nil
}
