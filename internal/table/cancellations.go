package table

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// A gateway that dies between an append and its write leaves an object without a name. The absence of a row proves that
// only if the group has lost no entry since the append, and only a tombstone keeps it true. See docs/design/names.md.

// These bound the versions that a cancellation reads under the key's lock.
const (
	maxCancellationVersions = 16384
	maxCancellationBytes    = 16 << 20
)

// getContinuity returns zero while the group may have lost entries since meta.ContinuityID was drawn.
func (l *leader) getContinuity(meta state.Meta) protocol.Continuity {
	if !meta.IsVerified(l.branchTerm) || meta.ContinuityID == 0 {
		return protocol.Continuity{}
	}
	return protocol.Continuity{ID: meta.ContinuityID, Version: meta.Version}
}

// planCancellation is planWrite for a request with a Cancellation. The key's lock orders it against every binding.
func (l *leader) planCancellation(view state.View, request protocol.TableWrite) (write state.Write, _ error) {
	write.ID = request.ID
	cancellation := request.Cancellation
	id, err := objectid.Parse(cancellation.ObjectID)
	if err != nil || cancellation.Since.ID == 0 || len(request.Key) == 0 || protocol.HashTableKey(request.Key) != request.Hash {
		return write, errcode.Errorf(errcode.Invalid, "the cancellation needs an ObjectID, Since, and the Hash of its Key")
	}
	meta, err := view.GetMeta()
	if err != nil {
		return write, err
	} else if !meta.IsVerified(l.branchTerm) {
		return write, errUnverified
	}
	knownIDs, isPartial, err := listKnownIDs(view, request)
	switch {
	case err != nil:
		return write, err
	case slices.ContainsFunc(knownIDs, func(text string) bool { return mayNameNeedle(text, id.Needle) }):
		write.Outcome.FailedCondition = protocol.ObjectIsBound
		return write, nil
	case isPartial, meta.ContinuityID != cancellation.Since.ID:
		write.Outcome.FailedCondition = protocol.ContinuityIsLost
		return write, nil
	}
	if isCancelled, err := hasCancelledID(view, []string{cancellation.ObjectID}); err != nil || isCancelled {
		return write, err
	}
	if request.GuardKey = request.Key; id.IsManifest {
		request.GarbageTag = protocol.UnboundManifestTag
	}
	queued := l.newGarbageRow(request, []string{cancellation.ObjectID})
	queued.HashRange = request.Hash.GetRange()
	tombstone := protocol.TableRow{Key: protocol.MakeCancelledKey(id.Needle), HashRange: queued.HashRange, IsDeleted: true}
	write.Rows, write.AddedRowCount = []protocol.TableRow{tombstone, queued}, 1
	return write, nil
}

// listKnownIDs returns the IDs that the cancellation's rows have, and those that its key has replaced since the append.
func listKnownIDs(view state.View, request protocol.TableWrite) (ids []string, isPartial bool, _ error) {
	object, objectErr := view.GetRow(request.Key)
	part, partErr := view.GetRow(request.Cancellation.PartKey)
	start := protocol.MakeVersionKey(request.Key, request.Cancellation.Since.Version)
	scan := protocol.TableScan{Prefix: start[:len(start)-protocol.VersionNumberBytes], Start: start, Limit: maxCancellationVersions}
	rows, isPartial, err := view.ScanRows(scan, maxCancellationBytes)
	ids = slices.Concat(object.ObjectIDs, part.ObjectIDs)
	for _, row := range rows {
		var version protocol.KeyVersion
		err = cmp.Or(err, codec.DecodeRecord(row.Value, &version))
		if ids = append(ids, version.ObjectIDs...); !version.Change.IsCopy { // those of a refused copy were never queued
			ids = append(ids, version.PartIDs...)
		}
	}
	return ids, isPartial, cmp.Or(objectErr, partErr, err)
}

// mayNameNeedle is true for a malformed ID.
func mayNameNeedle(text string, needle cluster.NeedleKey) bool {
	id, err := objectid.Parse(text)
	return err != nil || id.Needle == needle
}

func hasCancelledID(view state.View, texts []string) (bool, error) {
	for _, text := range texts {
		if id, err := objectid.Parse(text); err == nil {
			if version, err := view.GetTombstoneVersion(protocol.TableRow{Key: protocol.MakeCancelledKey(id.Needle)}); err != nil || version != 0 {
				return true, err
			}
		}
	}
	return false, nil
}
