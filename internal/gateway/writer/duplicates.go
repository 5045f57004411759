package writer

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
)

// discardDuplicates deletes the losers of an append, which would outlast the object's delete. If that has to wait for
// the directories, it links them to the winner, so that the check of an erasure finds them even if this gateway is lost.
func (w *Writer) discardDuplicates(ctx context.Context, header needle.Header, winner cluster.NeedleKey, losers []cluster.NeedleKey) {
	if w.options.Deletion.DiscardNeedlesDurably(ctx, losers...) || header.Kind != needle.KindObject { // the collector finds a part
		return
	}
	var duplicates []objectid.ID
	for _, loser := range losers {
		duplicates = append(duplicates, objectid.ID{
			Needle: loser, Size: header.ObjectSize, Checksum: header.ObjectChecksum,
			MediaCode: header.MediaCode, MediaTypeLength: uint8(header.Layout.MediaTypeLength), ExpiresUnix: header.ExpiresUnix,
		})
	}
	w.options.Deletion.LinkCopiesLater(ctx, winner, duplicates...)
}
