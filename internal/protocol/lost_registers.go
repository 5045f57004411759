package protocol

import (
	"encoding/binary"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls that find out from the survivor's needles which registers of a replaced site had an object.
var (
	// CheckLostRegister reports whether the register certainly had no object.
	CheckLostRegister = NewDirectoryMethod[LostRegister, bool]("CheckLostRegister", AllowNodes|LeaderOnly)
	// ListUsedRegisters has a holder read the origins of a volume's needles, from the last one backwards.
	ListUsedRegisters = NewNodeMethod[UsedRegistersRequest, UsedRegisters]("ListUsedRegisters", AllowLocalDirectory)
)

// LostRegister is a register of the receiver's other site that was unused before FirstUseUnix.
type LostRegister struct {
	Key          RegisterKey `cbor:"Key"`
	FirstUseUnix int64       `cbor:"FirstUseUnix"`
}

// UsedRegistersRequest asks for the registers of Site that the needles below End have named since SinceUnix.
type UsedRegistersRequest struct {
	Volume    metadata.VolumeSyncRecord `cbor:"Volume"`
	Holders   []cluster.Endpoint        `cbor:"Holders"`
	End       cluster.Sequence          `cbor:"End"`
	Site      cluster.Site              `cbor:"Site"`
	SinceUnix int64                     `cbor:"SinceUnix"`
}

// UsedRegisters is one page of the answer. It may include earlier needles.
type UsedRegisters struct {
	// Prefixes has results of GetRegisterPrefix.
	Prefixes []uint64 `cbor:"Prefixes"`
	// NextEnd is zero in the last page.
	NextEnd cluster.Sequence `cbor:"NextEnd"`
	// IsIncomplete is set if the page ends at a needle that is purged or corrupt.
	IsIncomplete bool `cbor:"IsIncomplete,omitempty"`
}

// GetRegisterPrefix returns the first 8 bytes of key.
func GetRegisterPrefix(key RegisterKey) uint64 { return binary.BigEndian.Uint64(key[:]) }
