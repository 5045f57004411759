package trash

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// maxNamedParts bounds the IDs in the detail of one object.
const maxNamedParts = 100

// checkUploadGroups covers the other multipart uploads of the keys of the objects that are erased so far. An abort records
// its parts before it ends the upload, so the open uploads are read first.
func (s *Service) checkUploadGroups(ctx context.Context, verified []verifiedID, links []metadata.CopyLink) error {
	ownersByNeedle, ownersByGroup := map[cluster.NeedleKey][]verifiedID{}, map[objectid.ID][]verifiedID{}
	for _, owner := range verified {
		if owner.outcome.State == protocol.ObjectErased {
			ownersByNeedle[owner.Needle] = append(ownersByNeedle[owner.Needle], owner)
		}
	}
	var groups []objectid.ID
	var partGroups []cluster.NeedleKey
	for _, link := range links {
		if group, err := objectid.Parse(link.CopyID); err == nil && protocol.IsUploadGroup(group) && len(ownersByNeedle[link.Object]) > 0 {
			if ownersByGroup[group] == nil {
				groups, partGroups = append(groups, group), append(partGroups, protocol.GetUnusedPartGroup(group))
			}
			ownersByGroup[group] = append(ownersByGroup[group], ownersByNeedle[link.Object]...)
		}
	}
	if len(groups) == 0 {
		return nil
	}
	openUploads, tableErr := s.FindOpenUploads(ctx, groups)
	members, err := s.listCommittedMembers(ctx, partGroups)
	if err != nil {
		return err
	}
	idsByGroup := map[objectid.ID][]objectid.ID{}
	for index, group := range groups {
		if _, isOpen := openUploads[group]; tableErr == nil && !isOpen {
			// The group has only 32 bits of a hash, and shares them with the unacknowledged objects that have this checksum.
			idsByGroup[group] = slices.DeleteFunc(slices.Clone(members[partGroups[index]]), func(id objectid.ID) bool {
				return !id.IsNamed() || id.Tenant != ownersByGroup[group][0].Tenant || getContentGroup(id) == partGroups[index]
			})
		}
	}
	remainingParts, err := s.findRemainingParts(ctx, slices.Concat(slices.Collect(maps.Values(idsByGroup))...))
	if err != nil {
		return err
	}
	for _, group := range groups {
		var cause string
		if upload, isOpen := openUploads[group]; tableErr != nil {
			cause = fmt.Sprintf("the search for open multipart uploads of its key failed, so try again: %v", tableErr)
		} else if isOpen {
			cause = fmt.Sprintf("the open multipart upload %s of its key %q may have its content: wait for its completion, or abort it", upload.ID, upload.Name)
		} else if cause, err = s.describeUnusedParts(idsByGroup[group], remainingParts); err != nil {
			return err
		}
		for _, owner := range ownersByGroup[group] {
			if cause != "" {
				owner.markPending("%s", cause)
			}
		}
	}
	return nil
}

// findRemainingParts returns the outcomes of those of ids that are neither confirmed in use, nor erased with their earlier attempts.
func (s *Service) findRemainingParts(ctx context.Context, ids []objectid.ID) (map[objectid.ID]*protocol.ObjectOutcome, error) {
	var parts []verifiedID
	outcomes := map[objectid.ID]*protocol.ObjectOutcome{}
	for _, id := range ids {
		if outcomes[id] == nil {
			outcomes[id] = &protocol.ObjectOutcome{}
			parts = append(parts, verifiedID{id, outcomes[id]})
		}
	}
	links, err := s.checkObjects(ctx, parts, true)
	if err != nil {
		return nil, err
	}
	if _, err := s.checkCopies(ctx, parts, links); err != nil {
		return nil, err
	}
	maps.DeleteFunc(outcomes, func(_ objectid.ID, outcome *protocol.ObjectOutcome) bool {
		return outcome.State == protocol.ObjectErased
	})
	var inUseGroups []cluster.NeedleKey
	for id := range outcomes {
		inUseGroups = append(inUseGroups, getInUseGroup(id))
	}
	inUseLinks, err := listGroupLinks(ctx, s.Directory, inUseGroups)
	if err != nil {
		return nil, err
	}
	confirmedIDs, err := parseCopyIDs(inUseLinks)
	for _, id := range confirmedIDs {
		delete(outcomes, id)
	}
	return outcomes, err
}

// describeUnusedParts returns "" if remainingParts has none of ids.
func (s *Service) describeUnusedParts(ids []objectid.ID, remainingParts map[objectid.ID]*protocol.ObjectOutcome) (cause string, _ error) {
	var texts []string
	var pendingDetail string
	for _, id := range ids {
		outcome := remainingParts[id]
		if outcome == nil {
			continue
		}
		signed, err := s.Objects.SignRecordedID(id.FormatUnsigned())
		if err != nil {
			return "", err
		}
		if pendingDetail == "" && outcome.State == protocol.ObjectPending {
			pendingDetail = fmt.Sprintf(". Part %s: %s", signed, outcome.Detail)
		}
		if texts = append(texts, signed.String()); len(texts) == maxNamedParts {
			break
		}
	}
	if len(texts) == 0 {
		return "", nil
	}
	return fmt.Sprintf("a multipart upload of its key has left unused parts, which may have its content: wait, or take down and erase %s. "+
		"If an abort failed and the key has them now, run \"admin confirm-in-use\" for them instead%s", strings.Join(texts, " "), pendingDetail), nil
}
