package outcomes

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// pageSize bounds the needles of one call or pass, and so the reads of registers a second.
const pageSize = 256

// findWinners has a gateway read the idempotency records of the next undecided needles.
func (r *Recorder) findWinners(ctx context.Context) error {
	var undecided []metadata.UnacknowledgedNeedle
	err := r.State.View(func(view state.View) (err error) {
		undecided, r.nextUndecided, err = view.ListUndecidedNeedles(r.nextUndecided, pageSize)
		return err
	})
	if err != nil || len(undecided) == 0 {
		return err
	}
	duplicates, readErr := r.readWinners(ctx, undecided)
	err = r.State.View(func(view state.View) (err error) {
		duplicates, err = verifyWinners(view, undecided, duplicates)
		return err
	})
	if err == nil && len(duplicates) > 0 {
		if _, err = r.State.Propose(ctx, state.RecordDuplicates{Duplicates: duplicates}); err == nil {
			for _, duplicate := range duplicates {
				delete(r.unsettledWinners, duplicate.Needle)
			}
		}
	}
	return errors.Join(readErr, err)
}

// readWinners returns the decided ones of needles, also with an error. It adds their winners to r.unsettledWinners.
func (r *Recorder) readWinners(ctx context.Context, needles []metadata.UnacknowledgedNeedle) (duplicates []metadata.Duplicate, _ error) {
	var unread []metadata.UnacknowledgedNeedle
	for _, needle := range needles {
		id, _ := objectid.Parse(needle.ID) // the state has no malformed ID
		if duplicate, isRead := r.unsettledWinners[id.Needle]; isRead {
			duplicates = append(duplicates, duplicate)
		} else {
			unread = append(unread, needle)
		}
	}
	gateways := r.listGateways()
	if len(unread) == 0 || len(gateways) == 0 {
		return duplicates, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	decided, err := rpc.Call(ctx, r.Client, gateways[rand.N(len(gateways))], protocol.FindWinners, unread)
	if err != nil {
		return duplicates, err
	}
	for _, duplicate := range decided {
		if duplicate.Winner != (cluster.NeedleKey{}) {
			r.unsettledWinners[duplicate.Needle] = duplicate
		}
	}
	return append(duplicates, decided...), nil
}

// verifyWinners omits the duplicates whose Winner is not settled yet, and sets NeedsRequest if it may be unacknowledged. Its
// gateway may have revoked that one, so its tombstone is no proof of a client's delete.
func verifyWinners(view state.View, needles []metadata.UnacknowledgedNeedle, duplicates []metadata.Duplicate) (verified []metadata.Duplicate, _ error) {
	meta, err := view.GetMeta()
	if err != nil {
		return nil, err
	}
	for _, needle := range needles {
		id, err := objectid.Parse(needle.ID)
		index := slices.IndexFunc(duplicates, func(duplicate metadata.Duplicate) bool { return duplicate.Needle == id.Needle })
		if err != nil || index < 0 {
			continue
		}
		duplicate := duplicates[index]
		volume, volumeErr := view.GetVolume(duplicate.Winner.Volume)
		members, err := view.ListCopyLinks(metadata.ContentGroupVolume, roaring.BitmapOf(id.Checksum))
		if err = errors.Join(volumeErr, err); err != nil {
			return nil, err
		}
		isRecorded := slices.ContainsFunc(members, func(member metadata.CopyLink) bool {
			memberID, err := objectid.Parse(member.CopyID)
			return err == nil && memberID.Needle == duplicate.Winner
		})
		switch incarnation := duplicate.Winner.Volume.GetIncarnation(); {
		case duplicate.Winner == cluster.NeedleKey{}:
		case volume != nil && volume.IsExpired():
			duplicate.Winner = cluster.NeedleKey{}
		case isRecorded, incarnation != meta.Incarnation && incarnation != meta.Peer: // a restore or a rollback may have lost the record
			duplicate.NeedsRequest = true
		case volume != nil && volume.IsSummary: // it has no counts
			duplicate.NeedsRequest = true
		case volume == nil || volume.SettledCount <= duplicate.Winner.Sequence:
			continue
		default:
			duplicate.NeedsRequest = volume.ReportedCount <= duplicate.Winner.Sequence
		}
		verified = append(verified, duplicate)
	}
	return verified, nil
}

func (r *Recorder) listGateways() (gateways []cluster.Endpoint) {
	r.State.ReadTopology(func(topology *replicated.Topology) {
		for _, node := range topology.Nodes {
			if node.Node.URL != "" && !node.Removed && node.Health != cluster.Down {
				gateways = append(gateways, node.Node.Endpoint)
			}
		}
	})
	slices.SortFunc(gateways, func(left, right cluster.Endpoint) int { return strings.Compare(left.Address, right.Address) })
	return gateways
}

// discardDuplicates discards those of the next duplicates whose winners are deleted. If a register has forgotten an
// acknowledged ID, that object thereby lasts exactly as long as it would have otherwise.
func (r *Recorder) discardDuplicates(ctx context.Context) error {
	var discards []cluster.NeedleKey
	var ended []metadata.Duplicate
	err := r.State.View(func(view state.View) error {
		duplicates, next, err := view.ListDuplicates(r.nextDuplicate, pageSize)
		r.nextDuplicate = next
		garbage := garbageCache{}
		var unproven []metadata.Duplicate
		for _, duplicate := range duplicates {
			tombstones, winnerErr := view.GetTombstones(duplicate.Winner.Volume, 0)
			hasEnded, needleErr := garbage.isGarbage(view, duplicate.Needle)
			if err = errors.Join(err, winnerErr, needleErr); !hasEnded && tombstones.Contains(uint32(duplicate.Winner.Sequence)) {
				if hasEnded = true; !duplicate.NeedsRequest {
					discards = append(discards, duplicate.Needle)
				} else if !tombstones.Contains(uint32(duplicate.Winner.WithFlag(cluster.DiscardMark).Sequence)) {
					unproven = append(unproven, duplicate)
				}
			}
			if hasEnded {
				ended = append(ended, metadata.Duplicate{Needle: duplicate.Needle})
			}
		}
		proven, historyErr := r.selectRequestedDuplicates(ctx, view, unproven)
		discards = append(discards, proven...)
		return errors.Join(err, historyErr)
	})
	if err != nil || len(ended) == 0 {
		return err
	}
	if err = r.DiscardNeedles(ctx, discards); err == nil {
		_, err = r.State.Propose(ctx, state.RecordDuplicates{Duplicates: ended})
	}
	return err
}
