package store

import (
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
)

// checkHeader verifies the needle's header if data, the result of request, has it. It never modifies a buffer of the
// record cache, which holds only verified records.
func (s *Store) checkHeader(held *heldVolume, request protocol.ReadRequest, data []byte) error {
	if request.Offset > 0 || len(data) < needle.HeaderSize {
		return nil
	}
	shards := *held.shards.Load()
	if len(shards) == 0 {
		return errcode.ErrNotHeld
	}
	if needle.ClearInvalidHeader(data, request.Needle, shards[0].GetInfo().Salt) {
		s.ReportBadNeedle(request.Needle)
	}
	return nil
}
