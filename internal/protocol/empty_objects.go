package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// ObjectRowPrefix is the first byte of the key of an object's row.
const ObjectRowPrefix = 'o'

// IsEmptyObject reports whether the row is that of an object without ObjectIDs.
func (r TableRow) IsEmptyObject() bool {
	return r.Version != 0 && len(r.ObjectIDs) == 0 && len(r.Key) > 0 && r.Key[0] == ObjectRowPrefix
}

// NewEmptyObjectID returns the ID that stands for one write of an empty object. Its takedown is a link from that ID to
// itself. The hash covers row.Value, because a version may be issued again after a loss in both sites.
func NewEmptyObjectID(row TableRow) objectid.ID {
	hash := HashTableKey(slices.Concat(row.Key, binary.BigEndian.AppendUint64([]byte{0}, row.Version), row.Value))
	return objectid.ID{Needle: metadata.NewTakedownGroupKey(uint64(hash)), MediaCode: objectid.NamedMediaCode}
}
