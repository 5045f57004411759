package table

import (
	"bytes"
	"math"
	"slices"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// linkUploadGroup adds unusedParts to request.UploadGroup. It links the key's object to that group if the key has an open
// upload after the write, or has ever had unused parts. No checksum matches an attempt with other part sizes.
func linkUploadGroup(view state.View, request protocol.TableWrite, unusedParts []metadata.CopyLink, write *state.Write) error {
	group := request.UploadGroup
	if len(group.Prefix) == 0 {
		return nil
	}
	groupID, err := objectid.Parse(group.ID)
	if err != nil {
		return errcode.Errorf(errcode.Invalid, "UploadGroup.ID is %q: %v", group.ID, err)
	}
	for _, link := range unusedParts {
		write.Outcome.RepeatLinks = append(write.Outcome.RepeatLinks, metadata.CopyLink{Object: protocol.GetUnusedPartGroup(groupID), CopyID: link.CopyID})
	}
	if len(unusedParts) > 0 {
		write.Rows = append(write.Rows, protocol.TableRow{Key: group.Prefix, HashRange: request.Hash.GetRange(), IsDeleted: true})
	} else if hasUploads, err := hasOtherUploads(view, request); err != nil || !hasUploads {
		return err
	}
	var object protocol.TableRow
	if index := findRow(request.Rows, group.ObjectKey); index >= 0 {
		object = request.Rows[index]
	} else if object, err = view.GetRow(group.ObjectKey); err != nil {
		return err
	}
	// The erasure of an object covers all of its IDs, so one link suffices.
	if ids, _ := parseContent(object.ObjectIDs[:min(len(object.ObjectIDs), 1)]); len(ids) > 0 {
		write.Outcome.RepeatLinks = append(write.Outcome.RepeatLinks, metadata.CopyLink{Object: ids[0].Needle, CopyID: group.ID})
	}
	return nil
}

// hasOtherUploads reports whether request.UploadGroup has had unused parts, or has an open upload after the write.
func hasOtherUploads(view state.View, request protocol.TableWrite) (bool, error) {
	prefix := request.UploadGroup.Prefix
	if slices.ContainsFunc(request.Rows, func(row protocol.TableRow) bool { return !row.IsDeleted && bytes.HasPrefix(row.Key, prefix) }) {
		return true, nil
	}
	if version, err := view.GetTombstoneVersion(protocol.TableRow{Key: prefix}); err != nil || version != 0 {
		return true, err
	}
	uploads, _, err := view.ScanRows(protocol.TableScan{Prefix: prefix, Limit: 2}, math.MaxInt) // the write ends at most one
	return slices.ContainsFunc(uploads, func(upload protocol.TableRow) bool { return findRow(request.Rows, upload.Key) < 0 }), err
}

func findRow(rows []protocol.TableRow, key []byte) int {
	return slices.IndexFunc(rows, func(row protocol.TableRow) bool { return bytes.Equal(row.Key, key) })
}
