package gateway

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/rpc"
)

// confirmTimeout is how long a store may take to confirm its parts, which needs no disk.
const confirmTimeout = 5 * time.Second

var errPartsUnconfirmed = rpc.Errorf(rpc.CodeUnavailable, "the stores did not confirm every part of the upload")

// listUnconfirmedParts returns the indexes of the parts that any of their four write replicas does not confirm now.
func (w *partWriter) listUnconfirmedParts() (unconfirmed []int, err error) {
	g := w.upload.gateway
	ctx, cancel := context.WithTimeout(w.ctx, confirmTimeout)
	defer cancel()
	go func() {
		select {
		case <-g.link.WatchLink():
			cancel()
		case <-ctx.Done():
		}
	}()
	indexesByStore := map[cluster.Endpoint][]int{}
	for index, stores := range w.stores {
		for _, store := range slices.Concat(stores[0][:], stores[1][:]) {
			indexesByStore[store] = append(indexesByStore[store], index)
		}
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	shards := make([][]cluster.CopyID, len(w.stores))
	for store, indexes := range indexesByStore {
		calls.Go(func() {
			var request rpc.PartList
			for _, index := range indexes {
				request.Parts = append(request.Parts, w.manifest.Parts[index].Needle)
			}
			response, err := rpc.ConfirmParts.Call(ctx, g.options.Client, store, request)
			if err != nil || len(response.Shards) != len(indexes) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for position, index := range indexes {
				// The clones of a disk count once.
				if shard := response.Shards[position]; shard != 0 && !slices.Contains(shards[index], shard) {
					shards[index] = append(shards[index], shard)
				}
			}
		})
	}
	calls.Wait()
	for index := range shards {
		if len(shards[index]) < 2*cluster.ReplicasPerSite {
			unconfirmed = append(unconfirmed, index)
		}
	}
	return unconfirmed, g.link.CheckLink()
}

// replaceUnconfirmedParts appends again the parts that have lost a replica since their append, so that a long upload
// outlasts the loss or restart of a store.
func (w *partWriter) replaceUnconfirmedParts() error {
	unconfirmed, err := w.listUnconfirmedParts()
	if err != nil {
		return err
	}
	g := w.upload.gateway
	for _, index := range unconfirmed {
		length, replaced := w.manifest.GetPartLength(index), w.manifest.Parts[index].Needle
		draft := needle.NewDraft(length, "")
		for offset := 0; offset < length; offset += segmentSize {
			span := needle.Span{Offset: offset, Length: min(segmentSize, length-offset)}
			var result reader.Result
			if err := g.reader.ReadNeedle(w.ctx, newPartQuery(w.manifest, index, span), &result); err != nil {
				draft.Release()
				return err
			}
			pieces := net.Buffers(result.Pieces)
			_ = draft.FillContent(&pieces, span.End()) // the pieces have that length
			result.Release()
		}
		w.startAppend(index, draft)
		if w.waitForAppends(); w.failure != nil {
			return w.failure
		}
		g.deletion.DiscardNeedles(replaced)
	}
	return nil
}
