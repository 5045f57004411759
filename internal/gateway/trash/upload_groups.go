package trash

import (
	"context"
	"fmt"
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
	for index, group := range groups {
		var cause string
		if upload, isOpen := openUploads[group]; tableErr != nil {
			cause = fmt.Sprintf("the search for open multipart uploads of its key failed, so try again: %v", tableErr)
		} else if isOpen {
			cause = fmt.Sprintf("the open multipart upload %s of its key %q may have its content: wait for its completion, or abort it", upload.ID, upload.Name)
		} else if cause, err = s.describeUnusedParts(ctx, partGroups[index], members[partGroups[index]], ownersByGroup[group][0].Tenant); err != nil {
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

// describeUnusedParts returns "" if each of the tenant's ids, the members of partGroup, is confirmed in use, or is erased with its earlier attempts.
func (s *Service) describeUnusedParts(ctx context.Context, partGroup cluster.NeedleKey, ids []objectid.ID, tenant cluster.TenantID) (cause string, _ error) {
	var parts []verifiedID
	for _, id := range ids {
		// The group has only 32 bits of a hash, and shares them with the unacknowledged objects that have this checksum.
		if id.IsNamed() && id.Tenant == tenant && getContentGroup(id) != partGroup {
			parts = append(parts, verifiedID{id, &protocol.ObjectOutcome{}})
		}
	}
	links, err := s.checkObjects(ctx, parts, true)
	if err != nil {
		return "", err
	}
	if _, err := s.checkCopies(ctx, parts, links); err != nil {
		return "", err
	}
	var texts []string
	var pendingDetail string
	for _, part := range slices.DeleteFunc(parts, func(part verifiedID) bool { return part.outcome.State == protocol.ObjectErased }) {
		if isConfirmed, err := s.isConfirmedInUse(ctx, part.ID); err != nil {
			return "", err
		} else if isConfirmed {
			continue
		}
		signed, err := s.Objects.SignRecordedID(part.FormatUnsigned())
		if err != nil {
			return "", err
		}
		if pendingDetail == "" && part.outcome.State == protocol.ObjectPending {
			pendingDetail = fmt.Sprintf(". Part %s: %s", signed, part.outcome.Detail)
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
