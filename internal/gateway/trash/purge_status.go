package trash

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	maxConcurrentVolumes = 64
	maxNamedCauses       = 16
	storeTimeout         = 3 * time.Second
	// trashAdvice follows a match that has no link.
	trashAdvice = `, which "admin erase" purges only after trash_retention`
)

// CheckPurge calls an object erased only if every recorded shard of both sites has just been found without it.
func (s *Service) CheckPurge(ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
	outcomes, verified, err := s.verifyIDs(ctx, texts, protocol.ObjectPending)
	if err != nil {
		return nil, err
	}
	links, err := s.checkObjects(ctx, verified, false)
	if err != nil {
		return nil, err
	}
	if links, err = s.checkCopies(ctx, verified, links); err != nil {
		return nil, err
	}
	if err := s.checkUnacknowledged(withoutLinks(ctx), verified, links); err != nil {
		return nil, err
	}
	return outcomes, s.checkUploadGroups(withoutLinks(ctx), verified, links)
}

func (id verifiedID) markPending(format string, arguments ...any) {
	id.outcome.State, id.outcome.Detail = protocol.ObjectPending, fmt.Sprintf(format, arguments...)
}

// checkObjects covers the objects' needles, parts and hedged duplicates. It returns the links to their other copies.
func (s *Service) checkObjects(ctx context.Context, verified []verifiedID, areCopies bool) (links []metadata.CopyLink, err error) {
	idsByVolume := map[cluster.VolumeID][]verifiedID{}
	for _, id := range verified {
		idsByVolume[id.Needle.Volume] = append(idsByVolume[id.Needle.Volume], id)
	}
	var volumes errgroup.Group
	var mutex sync.Mutex
	volumes.SetLimit(maxConcurrentVolumes)
	for volume, ids := range idsByVolume {
		volumes.Go(func() error {
			found, err := s.checkVolume(ctx, volume, ids, areCopies)
			mutex.Lock()
			defer mutex.Unlock()
			links = append(links, found...)
			return err
		})
	}
	err = volumes.Wait()
	return links, err
}

// checkCopies covers the chunks of resumable uploads, and the duplicates of repeated ones, of the objects that are erased so far.
// It follows links transitively, and returns all of them.
func (s *Service) checkCopies(ctx context.Context, verified []verifiedID, links []metadata.CopyLink) (_ []metadata.CopyLink, err error) {
	visited, owners := map[metadata.CopyLink]bool{}, newLinkedOwners(verified)
	defer owners.propagatePending(verified)
	for len(links) > 0 && err == nil {
		if err = s.commitMarks(ctx); err != nil { // a timeout of a later pass must not prevent their purge
			return nil, err
		}
		if links, err = s.addIndirectLinks(ctx, verified, links, visited, owners); err != nil {
			return nil, err
		}
		links, err = s.checkLinks(ctx, verified, links)
		links = slices.DeleteFunc(links, func(link metadata.CopyLink) bool { return visited[link] })
	}
	return slices.Collect(maps.Keys(visited)), err
}

// checkLinks checks the copies that links name. It returns the links of those copies, as links of the verified objects.
func (s *Service) checkLinks(ctx context.Context, verified []verifiedID, links []metadata.CopyLink) (indirectLinks []metadata.CopyLink, _ error) {
	slices.SortFunc(links, func(left, right metadata.CopyLink) int { return cmp.Compare(left.CopyID, right.CopyID) })
	var copies, owners []verifiedID
	for _, link := range slices.Compact(slices.Clone(links)) {
		id, err := objectid.Parse(link.CopyID)
		if err != nil {
			return nil, err
		}
		for _, owner := range verified {
			switch {
			case owner.Needle != link.Object || owner.outcome.State != protocol.ObjectErased:
			case id.Needle.Volume == metadata.ChunkGroupVolume: // checkUnacknowledged or checkUploadGroups covers it
			case id.Needle == link.Object: // stands for chunks with unknown IDs
				if isExpired, _ := s.Objects.ExpiryClock.IsExpired(id); !isExpired {
					owner.markPending("its resumable upload may have left a chunk, whose volume expires by %s", time.Unix(int64(id.ExpiresUnix), 0).UTC().Format(time.RFC3339))
				}
			default:
				copies, owners = append(copies, verifiedID{id, &protocol.ObjectOutcome{}}), append(owners, owner)
			}
		}
	}
	copyLinks, err := s.checkObjects(ctx, copies, true)
	if err != nil {
		return nil, err
	}
	linksByCopy := map[cluster.NeedleKey][]metadata.CopyLink{}
	for _, link := range copyLinks {
		linksByCopy[link.Object] = append(linksByCopy[link.Object], link)
	}
	for index, checked := range copies {
		switch checked.outcome.State {
		case protocol.ObjectLive:
			if err := s.reportLiveCopy(ctx, owners[index], checked.ID); err != nil {
				return nil, err
			}
		case protocol.ObjectPending:
			owners[index].markPending("its upload left a copy in volume %s: %s", checked.Needle.Volume, checked.outcome.Detail)
		case protocol.ObjectErased:
			ids, err := parseCopyIDs(linksByCopy[checked.Needle])
			if err != nil {
				return nil, err
			}
			for _, id := range inheritCopies(ids, checked.Needle, owners[index].Needle) {
				indirectLinks = append(indirectLinks, metadata.CopyLink{Object: owners[index].Needle, CopyID: id.FormatUnsigned()})
			}
		}
	}
	return indirectLinks, nil
}

// reportLiveCopy makes owner pending, unless an administrator has confirmed that the application uses copyID.
func (s *Service) reportLiveCopy(ctx context.Context, owner verifiedID, copyID objectid.ID) error {
	if isConfirmed, err := s.isConfirmedInUse(ctx, copyID); err != nil || isConfirmed {
		return err
	}
	signed, err := s.Objects.SignRecordedID(copyID.FormatUnsigned())
	owner.markPending("its upload left the copy %s: wait, or delete that ID unless your application uses it. "+
		"If it is a recovered object that should stay, run \"admin confirm-in-use %[1]s\"", signed)
	return err
}

func (s *Service) checkVolume(ctx context.Context, volume cluster.VolumeID, ids []verifiedID, areCopies bool) ([]metadata.CopyLink, error) {
	sequences := roaring.New()
	for _, id := range ids {
		sequences.Add(uint32(id.Needle.Sequence))
	}
	found, err := s.findStoredCopies(ctx, volume, sequences, contentSearch{})
	if err != nil {
		return nil, err
	}
	if found.copyLinks, err = s.resolveRecoveryLinks(ctx, found.copyLinks); err != nil {
		return nil, err
	}
	found = s.collectMarks(ctx, ids, found)
	if areCopies { // the append of a linked attempt may have failed
		found.deleted.Or(found.garbage)
	}
	var erased, erasedManifests []verifiedID
	for _, id := range ids {
		isExpired, clockErr := s.Objects.ExpiryClock.IsExpired(id.ID)
		switch sequence := uint32(id.Needle.Sequence); {
		case !found.deleted.Contains(sequence) && clockErr != nil:
			id.markPending("it may have expired, so try again: %v", clockErr)
		case !found.deleted.Contains(sequence) && !isExpired:
			id.outcome.State = protocol.ObjectLive
		case found.stored.Contains(sequence):
			id.markPending("deleted, but its bytes are still on a disk")
		case found.blocker != "":
			id.markPending("%s", found.blocker)
		case found.hasMark(id.Needle.WithFlag(cluster.LinkMark)): // links replace the searches
			id.outcome.State = protocol.ObjectErased
		case id.IsManifest:
			id.outcome.State, erasedManifests = protocol.ObjectErased, append(erasedManifests, id)
		default:
			id.outcome.State, erased = protocol.ObjectErased, append(erased, id)
		}
	}
	return found.copyLinks, errors.Join(s.checkDuplicates(ctx, volume, erased), s.checkParts(ctx, volume, erasedManifests))
}

func (s *Service) getWriterDirectory(volume cluster.VolumeID) *rpc.DirectoryClient {
	if volume.GetIncarnation().GetSite() != s.Directory.Site {
		return s.PeerDirectory
	}
	return s.Directory
}

// checkDuplicates looks for the losing attempts of hedged or repeated appends. They are deleted at once, but erased only
// with their own volumes.
func (s *Service) checkDuplicates(ctx context.Context, volume cluster.VolumeID, erased []verifiedID) error {
	if len(erased) == 0 {
		return nil
	}
	concurrent, err := s.listConcurrentVolumes(ctx, volume)
	if err != nil {
		return err
	}
	contents := make([]protocol.ContentKey, len(erased))
	for index, id := range erased {
		contents[index] = protocol.ContentKey{RecordLength: int64(objects.NewProbe(id.ID).Layout.GetRecordLength()), Checksum: id.Checksum}
		if concurrent.PendingNode != "" {
			id.markPending("gateway %s may have yet to delete a duplicate of it: wait, start it, or remove it", concurrent.PendingNode)
		}
	}
	return s.searchVolumes(ctx, concurrent.Volumes, contentSearch{contents: contents}, func(other cluster.VolumeID, found storedCopies) bool {
		for index, id := range erased {
			if slices.Contains(found.contents, contents[index]) {
				id.markPending("volume %s has a deleted duplicate of it, or another object's trash with the same content%s", other, trashAdvice)
			} else if found.blocker != "" {
				id.markPending("volume %s may have a duplicate of it: %s", other, found.blocker)
			}
		}
		return true
	})
}

// checkParts handles large objects whose manifests are erased, so that nothing names their parts any more. The same process
// wrote those, so they are erased if no volume of that process has an abandoned part, or a deleted one of the same part group.
func (s *Service) checkParts(ctx context.Context, volume cluster.VolumeID, manifests []verifiedID) error {
	if len(manifests) == 0 {
		return nil
	}
	directory := s.getWriterDirectory(volume)
	written, err := rpc.CallDirectory(ctx, directory, protocol.ListWriterVolumes, protocol.VolumeIDList{Volumes: []cluster.VolumeID{volume}})
	if err != nil {
		return fmt.Errorf("directory of site %s: %w", directory.Site, err)
	}
	var causes []string
	if written.ScanProblem != "" {
		causes = append(causes, "the search for its parts failed: "+written.ScanProblem)
	} else if written.MayHaveUnnamedParts {
		causes = append(causes, "an abandoned part may be one of its parts: wait for the next search, or run \"admin compact --all\"")
	}
	search := contentSearch{partGroups: []uint32{metadata.HashPartGroup(metadata.UnknownObjectSize)}}
	for _, id := range manifests {
		search.partGroups = append(search.partGroups, metadata.HashPartGroup(id.Size))
	}
	if err := s.searchVolumes(ctx, written.Volumes, search, func(other cluster.VolumeID, found storedCopies) bool {
		switch {
		case found.hasDeletedParts:
			causes = append(causes, fmt.Sprintf("volume %s has a deleted part of it or of another object%s", other, trashAdvice))
		case found.blocker != "":
			causes = append(causes, fmt.Sprintf("volume %s may have one of its parts: %s", other, found.blocker))
		}
		return len(causes) < maxNamedCauses
	}); err != nil {
		return err
	}
	for _, id := range manifests {
		if len(causes) > 0 {
			id.markPending("%s", strings.Join(causes, "; "))
		}
	}
	return nil
}
