package sitesync

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Each leader compares its tombstones with the other site's, one page per digestInterval, and sends those of the volumes
// that differ. That repairs a loss which no mark has revealed.
const (
	digestInterval = 5 * time.Second
	// A page ends at either limit. A pass over 10 million volumes, or 5 billion tombstones, takes 3.4 hours.
	maxDigestVolumes    = 4096
	maxDigestTombstones = 1 << 21
)

// compareTombstones makes passes until ctx ends. It starts at a random volume, so that frequent elections starve no volume.
func (s *Sender) compareTombstones(ctx context.Context, peer metadata.PeerIdentity) {
	pair.Comparison[cluster.VolumeID]{
		PassDelay: digestInterval, PageDelay: digestInterval, RetryDelay: digestInterval, Logger: s.logger,
		ComparePage: func(ctx context.Context, start cluster.VolumeID) (cluster.VolumeID, bool, error) {
			next, err := s.comparePage(ctx, peer, start)
			return next, next == 0, err
		},
	}.Run(ctx, s.local.DrawVolumeID())
}

// comparePage returns the start of the next page, which is zero after the last.
func (s *Sender) comparePage(ctx context.Context, peer metadata.PeerIdentity, start cluster.VolumeID) (next cluster.VolumeID, err error) {
	// One view serves all steps, and its outbox is confirmed first, so that no delete in transit counts as missing.
	err = s.local.View(func(view state.View) error {
		var digests []protocol.TombstoneDigest
		if digests, next, err = readDigests(view, start); err != nil || len(digests) == 0 {
			return err
		}
		meta, err := view.GetMeta()
		if err == nil {
			err = s.AwaitConfirmation(ctx, meta.OutboxEnd)
		}
		if err != nil {
			return err
		}
		callCtx, cancel := context.WithTimeout(ctx, digestInterval)
		defer cancel()
		differing, err := rpc.CallDirectory(callCtx, s.peer, protocol.CompareTombstones, digests)
		if err != nil {
			return err
		}
		return s.resendTombstones(ctx, peer, view, differing)
	})
	return next, err
}

// readDigests omits the volumes without tombstones, because there is nothing to send for them.
func readDigests(view state.View, start cluster.VolumeID) (digests []protocol.TombstoneDigest, next cluster.VolumeID, _ error) {
	ids, err := view.ListKnownVolumeIDs(start, maxDigestVolumes+1)
	if err != nil {
		return nil, 0, err
	}
	var totalCount uint64
	for index, id := range ids {
		if index == maxDigestVolumes || totalCount >= maxDigestTombstones {
			return digests, id, nil
		}
		digest, tombstoneCount, err := view.DigestTombstones(id)
		if err != nil {
			return nil, 0, err
		}
		if totalCount += tombstoneCount; tombstoneCount > 0 {
			digests = append(digests, digest)
		}
	}
	return digests, 0, nil
}

func (s *Sender) resendTombstones(ctx context.Context, peer metadata.PeerIdentity, view state.View, volumes []cluster.VolumeID) error {
	for len(volumes) > 0 {
		request := metadata.SyncBatch{IsRepair: true}
		for byteCount := 0; len(volumes) > 0 && byteCount < pair.MaxPushBytes; volumes = volumes[1:] {
			page, _, err := view.ReadScanPage(metadata.ScanPosition{InTombstones: true, NextVolume: volumes[0]}, 1) // one volume
			if err != nil {
				return err
			}
			for index, set := range page.Tombstones {
				request.SyncRecords.AddTombstones(set, page.GetDeleteUnix(index))
				byteCount += len(set.Bitmap)
			}
		}
		if _, err := s.pushSyncRecordsTo(ctx, peer, request); err != nil {
			return err
		}
	}
	return nil
}

// CompareTombstones serves protocol.CompareTombstones.
func CompareTombstones(local *replicated.State, digests []protocol.TombstoneDigest) (differing []cluster.VolumeID, err error) {
	if len(digests) > maxDigestVolumes {
		return nil, errcode.Errorf(errcode.Invalid, "request has %d digests, the limit is %d", len(digests), maxDigestVolumes)
	}
	err = local.View(func(view state.View) error {
		for _, remote := range digests {
			own, _, err := view.DigestTombstones(remote.Volume)
			if err != nil {
				return err
			}
			if own != remote {
				differing = append(differing, remote.Volume)
			}
		}
		return nil
	})
	return differing, err
}
