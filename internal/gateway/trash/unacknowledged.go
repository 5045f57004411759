package trash

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const maxConcurrentWriters = 256

func getContentGroup(id objectid.ID) cluster.NeedleKey {
	return metadata.NewGroupKey(metadata.ContentGroupVolume, id.Checksum)
}

func getRetryGroup(id objectid.ID) cluster.NeedleKey {
	return metadata.NewGroupKey(metadata.RetryGroupVolume, id.Checksum)
}

func getInUseGroup(id objectid.ID) cluster.NeedleKey {
	return metadata.NewGroupKey(metadata.InUseGroupVolume, id.Checksum)
}

func newInUseLink(id objectid.ID) metadata.CopyLink {
	return metadata.CopyLink{Object: getInUseGroup(id), CopyID: id.FormatUnsigned()}
}

// ConfirmInUse records that the application has the IDs, so that they keep no erasure of the same content pending.
func (s *Service) ConfirmInUse(ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
	outcomes, verified, err := s.verifyIDs(ctx, texts, protocol.ObjectPending)
	var commits errgroup.Group
	commits.SetLimit(maxConcurrentVolumes)
	for _, id := range verified {
		id.outcome.State = protocol.ObjectInUse
		commits.Go(func() error { return s.Objects.Deletion.CommitCopies(ctx, getInUseGroup(id.ID), id.ID) })
	}
	return outcomes, cmp.Or(commits.Wait(), err)
}

// checkUnacknowledged covers the needles whose IDs may have reached no client, for the objects that are erased so far:
// objects with the same tenant, size and checksum, the parts of uploads with the same size, and the chunks of the groups that links name.
func (s *Service) checkUnacknowledged(ctx context.Context, verified []verifiedID, links []metadata.CopyLink) error {
	erased := slices.DeleteFunc(slices.Clone(verified), func(id verifiedID) bool { return id.outcome.State != protocol.ObjectErased })
	if len(erased) == 0 {
		return nil
	}
	chunkGroups := map[cluster.NeedleKey][]cluster.NeedleKey{}
	for _, link := range links {
		if id, err := objectid.Parse(link.CopyID); err == nil && id.Needle.Volume == metadata.ChunkGroupVolume && !protocol.IsUploadGroup(id) && !protocol.IsConcatenation(id) {
			chunkGroups[link.Object] = append(chunkGroups[link.Object], id.Needle)
		}
	}
	markerGroups := listUnlinkedMarkerGroups(erased, links)
	erased = append(erased, listConcatenations(erased, links)...)
	var groups []cluster.NeedleKey
	for _, id := range erased {
		groups = append(append(groups, getRetryGroup(id.ID), getContentGroup(id.ID), getInUseGroup(id.ID)), chunkGroups[id.Needle]...)
		groups = append(append(groups, listPartGroups(id.ID)...), markerGroups[id.Needle]...)
	}
	members, err := s.listGroupMembers(ctx, erased, groups)
	if err != nil {
		return err
	}
	var candidates []verifiedID
	outcomesByID, matchesByOwner := map[objectid.ID]*protocol.ObjectOutcome{}, make([][]objectid.ID, len(erased))
	for index, owner := range erased {
		matches := slices.DeleteFunc(slices.Clone(members[getContentGroup(owner.ID)]), func(id objectid.ID) bool {
			return id.Needle == owner.Needle || id.Size != owner.Size || id.Tenant != owner.Tenant || slices.Contains(members[getInUseGroup(id)], id)
		})
		if slices.ContainsFunc(members[getRetryGroup(owner.ID)], func(id objectid.ID) bool { return id.Size == owner.Size && id.Tenant == owner.Tenant }) {
			owner.markPending("an upload with its content was retried, and the search for the first attempt has not ended: wait")
		}
		for _, group := range chunkGroups[owner.Needle] {
			matches = append(matches, members[group]...)
		}
		for _, group := range markerGroups[owner.Needle] {
			s.checkMarkers(ctx, owner, group, members[group])
		}
		for _, id := range matches {
			if outcomesByID[id] == nil { // owners with equal content share their candidates
				outcomesByID[id] = &protocol.ObjectOutcome{}
				candidates = append(candidates, verifiedID{id, outcomesByID[id]})
			}
		}
		matchesByOwner[index] = matches
	}
	if _, err := s.checkObjects(ctx, candidates, true); err != nil {
		return err
	}
	for index, owner := range erased {
		for _, id := range slices.Backward(matchesByOwner[index]) {
			if outcome := outcomesByID[id]; outcome.State != protocol.ObjectErased {
				if err := s.reportCandidate(owner, verifiedID{id, outcome}); err != nil {
					return err
				}
				break
			}
		}
	}
	return s.checkUnacknowledgedParts(ctx, erased, members)
}

// listConcatenations returns the owners that are the first parts of multipart objects, with the size and checksum of all parts.
func listConcatenations(owners []verifiedID, links []metadata.CopyLink) (concatenations []verifiedID) {
	for _, link := range links {
		content, err := objectid.Parse(link.CopyID)
		if err != nil || !protocol.IsConcatenation(content) {
			continue
		}
		for _, owner := range owners {
			if owner.Needle == link.Object {
				owner.Size, owner.Checksum, owner.IsManifest = content.Size, content.Checksum, content.Size > manifest.PartSize
				concatenations = append(concatenations, owner)
			}
		}
	}
	return concatenations
}

// reportCandidate makes owner pending unless candidate is erased.
func (s *Service) reportCandidate(owner, candidate verifiedID) error {
	switch state := candidate.outcome.State; {
	case state == protocol.ObjectPending && candidate.Size == owner.Size:
		signed, err := s.Objects.SignRecordedID(candidate.FormatUnsigned())
		owner.markPending("an unacknowledged upload may have left the copy %s: %s. If that ID is in the trash, run \"admin confirm-in-use\" "+
			"for it if your application had it, and \"admin erase\" otherwise", signed, candidate.outcome.Detail)
		return err
	case state == protocol.ObjectPending:
		owner.markPending("an unacknowledged upload may have left a copy in volume %s: %s", candidate.Needle.Volume, candidate.outcome.Detail)
	case state == protocol.ObjectLive && candidate.Size != owner.Size:
		owner.markPending("its resumable upload left a chunk in volume %s: wait for its discard or expiry", candidate.Needle.Volume)
	case state == protocol.ObjectLive && candidate.IsNamed():
		signed, err := s.Objects.SignRecordedID(candidate.FormatUnsigned())
		owner.markPending("object %s has the same size and checksum, and is from an S3 upload whose outcome is unknown, or is a discarded part. If an S3 key should keep "+
			"that content, run \"admin confirm-in-use %[1]s\". Otherwise delete the keys that have it, and take that ID down", signed)
		return err
	case state == protocol.ObjectLive:
		signed, err := s.Objects.SignRecordedID(candidate.FormatUnsigned())
		owner.markPending("object %s has the same size and checksum, and its ID may have reached no client. It may also be another user's acknowledged upload, "+
			"so the match does not justify a delete. If your application has that ID, run \"admin confirm-in-use %[1]s\". Delete it only if "+
			"the application lacks it, and no client can still be repeating that upload", signed)
		return err
	}
	return nil
}

// listGroupMembers returns the unsigned IDs of at least these groups, and marks the owners pending for which those may be incomplete. A writer
// drops a needle only after its directory has committed it, so the writers are asked first.
func (s *Service) listGroupMembers(ctx context.Context, owners []verifiedID, groups []cluster.NeedleKey) (members map[cluster.NeedleKey][]objectid.ID, _ error) {
	var request protocol.VolumeIDList
	for _, owner := range owners {
		request.Volumes = append(request.Volumes, owner.Needle.Volume)
	}
	linksByGroup := map[cluster.NeedleKey][]metadata.CopyLink{}
	for _, directory := range []*rpc.DirectoryClient{s.Directory, s.PeerDirectory} {
		unsettled, err := callDirectory(ctx, directory, protocol.ListUnsettledWriters, request)
		if err != nil {
			return nil, err
		}
		links, writerErr := s.listUnreportedLinks(ctx, unsettled.Writers)
		if writerErr != nil {
			unsettled.Blocker = writerErr.Error()
		}
		for _, owner := range owners {
			blocker := unsettled.Blocker
			if slices.Contains(unsettled.PossibleRepeats.Volumes, owner.Needle.Volume) {
				blocker = cmp.Or(blocker, unsettled.PossibleRepeats.Blocker)
			}
			if blocker != "" {
				owner.markPending("an unacknowledged upload may have its content: %s", blocker)
			}
		}
		committed, err := listGroupLinks(ctx, directory, groups)
		if err != nil {
			return nil, err
		}
		for _, link := range append(links, committed...) {
			linksByGroup[link.Object] = append(linksByGroup[link.Object], link)
		}
	}
	return parseGroups(linksByGroup)
}

// listCommittedMembers is listGroupMembers for groups to which no writer reports.
func (s *Service) listCommittedMembers(ctx context.Context, groups []cluster.NeedleKey) (map[cluster.NeedleKey][]objectid.ID, error) {
	linksByGroup := map[cluster.NeedleKey][]metadata.CopyLink{}
	for _, directory := range []*rpc.DirectoryClient{s.Directory, s.PeerDirectory} {
		links, err := listGroupLinks(ctx, directory, groups)
		if err != nil {
			return nil, err
		}
		for _, link := range links {
			linksByGroup[link.Object] = append(linksByGroup[link.Object], link)
		}
	}
	return parseGroups(linksByGroup)
}

// listGroupLinks requests each of groups once, because the response repeats the links of a repeated group.
func listGroupLinks(ctx context.Context, directory *rpc.DirectoryClient, groups []cluster.NeedleKey) (links []metadata.CopyLink, _ error) {
	groups = slices.SortedFunc(slices.Values(groups), func(left, right cluster.NeedleKey) int {
		return cmp.Or(cmp.Compare(left.Volume, right.Volume), cmp.Compare(left.Sequence, right.Sequence))
	})
	for batch := range slices.Chunk(slices.Compact(groups), protocol.MaxOutcomeBatch) {
		committed, err := callDirectory(ctx, directory, protocol.ListGroupLinks, batch)
		if links = append(links, committed...); err != nil {
			return nil, err
		}
	}
	return links, nil
}

func parseGroups(linksByGroup map[cluster.NeedleKey][]metadata.CopyLink) (map[cluster.NeedleKey][]objectid.ID, error) {
	members := map[cluster.NeedleKey][]objectid.ID{}
	for group, links := range linksByGroup {
		ids, err := parseCopyIDs(links)
		if members[group] = ids; err != nil {
			return nil, err
		}
	}
	return members, nil
}

// listUnreportedLinks returns the links that the writers would commit if all their uploads in progress failed.
func (s *Service) listUnreportedLinks(ctx context.Context, writers []cluster.Node) ([]metadata.CopyLink, error) {
	links := make([][]metadata.CopyLink, len(writers))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentWriters)
	for index, writer := range writers {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, storeTimeout)
			defer cancel()
			report, err := rpc.Call(ctx, s.Directory.Client, writer.Endpoint, protocol.ListUnreportedNeedles, protocol.Empty{})
			if err == nil && report.Writer != writer.Process {
				err = fmt.Errorf("process %s has ended", writer.Process)
			}
			if err != nil {
				return fmt.Errorf("gateway %s in site %s did not list its last uploads, so try again: %w", writer.Name, writer.Endpoint.Site, err)
			}
			links[index] = report.ListLinks()
			return nil
		})
	}
	err := calls.Wait()
	return slices.Concat(links...), err
}

func callDirectory[Request, Response any](ctx context.Context, directory *rpc.DirectoryClient, method protocol.Method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	response, err := rpc.CallDirectory(ctx, directory, method, request)
	if err != nil {
		err = fmt.Errorf("directory of site %s: %w", directory.Site, err)
	}
	return response, err
}
