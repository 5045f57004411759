package objects

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/protocol"
)

// confirmTimeout is how long a store may take to confirm its parts, which needs no disk.
const confirmTimeout = 5 * time.Second

var errPartsUnconfirmed = errcode.Errorf(errcode.Unavailable, "the stores did not confirm every part of the upload")

// listUnconfirmedParts returns the indexes of the parts that two replicas or a whole stripe in each site do not confirm now.
func (w *partWriter) listUnconfirmedParts() (unconfirmed []int, err error) {
	if unconfirmed, err = w.confirmParts(); err == nil && w.updateStores(unconfirmed) {
		return w.confirmParts()
	}
	return unconfirmed, err
}

// updateStores follows the parts that have moved, for example from flash to hard disks or into a stripe, and reports whether any has.
// Appending such parts again would fill further volumes, which would move too.
func (w *partWriter) updateStores(indexes []int) (hasChanged bool) {
	var hasMoved atomic.Bool
	var lookups sync.WaitGroup
	for _, index := range indexes {
		for site := range cluster.Site(2) {
			lookups.Go(func() {
				location, err := w.upload.service.LookupInSite(site, w.manifest.Parts[index].Needle)
				if err != nil {
					return
				}
				holders := listConfirmingHolders(location)
				if slices.ContainsFunc(holders, func(holder cluster.Endpoint) bool { return !slices.Contains(w.stores[index][site], holder) }) {
					w.stores[index][site] = holders
					hasMoved.Store(true)
				}
			})
		}
	}
	lookups.Wait()
	return hasMoved.Load()
}

// listConfirmingHolders returns the holders of the replicas or of all fragments, or nil if location has too few.
func listConfirmingHolders(location routes.Location) (endpoints []cluster.Endpoint) {
	holders := location.Fragments
	if location.Stripe == nil {
		holders = slices.DeleteFunc(slices.Clone(location.Holders), func(holder *metadata.NodeRecord) bool { return holder == nil })
	}
	if len(holders) < cluster.ReplicasPerSite || slices.Contains(holders, nil) {
		return nil
	}
	for _, holder := range holders {
		endpoints = append(endpoints, holder.Node.Endpoint)
	}
	return endpoints
}

// confirmParts returns the indexes of the parts that their stores do not confirm in both sites.
func (w *partWriter) confirmParts() (unconfirmed []int, err error) {
	s := w.upload.service
	ctx, cancel := context.WithTimeout(w.upload.ctx, confirmTimeout)
	defer cancel()
	go func() {
		select {
		case <-s.Link.WatchLink():
			cancel()
		case <-ctx.Done():
		}
	}()
	indexesByStore := map[cluster.Endpoint][]int{}
	for index, stores := range w.stores {
		for _, store := range slices.Concat(stores[0], stores[1]) {
			indexesByStore[store] = append(indexesByStore[store], index)
		}
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	confirmations := make([]partConfirmation, len(w.stores))
	for store, indexes := range indexesByStore {
		calls.Go(func() {
			var request protocol.PartList
			for _, index := range indexes {
				request.Parts = append(request.Parts, w.manifest.Parts[index].Needle)
			}
			response, err := callConfirmParts(ctx, s.Client, s.Link.ListPeers(), store, request)
			if err != nil || len(response.Shards) != len(indexes) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for position, index := range indexes {
				site := slices.IndexFunc(w.stores[index][:], func(stores []cluster.Endpoint) bool { return slices.Contains(stores, store) })
				confirmations[index].addResponse(cluster.Site(site), response, position)
			}
			if !slices.ContainsFunc(confirmations, partConfirmation.isIncomplete) { // a third replica need not answer
				cancel()
			}
		})
	}
	calls.Wait()
	for index, confirmation := range confirmations {
		if confirmation.isIncomplete() {
			unconfirmed = append(unconfirmed, index)
		}
	}
	return unconfirmed, s.Link.CheckLink()
}

// replaceUnconfirmedParts appends again the parts that have lost a replica since their append, so that a long upload
// outlasts the loss or restart of a store.
func (w *partWriter) replaceUnconfirmedParts() error {
	unconfirmed, err := w.listUnconfirmedParts()
	if err != nil {
		return err
	}
	for _, index := range unconfirmed {
		replaced := NewPartID(w.manifest, index, w.upload.Tenant, w.upload.expiresUnix.Load())
		part, err := w.readPart(index)
		if err != nil {
			return err
		}
		w.startAppend(index, part)
		if err := w.waitForAppends(0); err != nil {
			return err
		}
		w.upload.service.Deletion.DiscardNeedles(replaced.Needle)
		w.replaced = append(w.replaced, replaced)
	}
	return nil
}

// readPart reads a stored part back from any copy.
func (w *partWriter) readPart(index int) (*receivedNeedle, error) {
	start, length := int64(index)*manifest.PartSize, w.manifest.GetPartLength(index)
	download := w.upload.service.newPartsDownload(w.upload.ctx, w.manifest, Range{start, start + int64(length)})
	content := &ContentReader{download: download, remainingBytes: int64(length)}
	defer content.Close()
	part, _, err := w.upload.receiveNeedle(content, length, "")
	return part, err
}
