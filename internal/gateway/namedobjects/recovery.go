package namedobjects

import (
	"bytes"
	"context"
	"errors"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/ledger"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
)

// recoveryTokenName identifies the overwrites of a recovery in the versions.
const recoveryTokenName = "admin-recover"

var errWrittenSince = errors.New("the key was written since; --replace restores it anyway")

// SearchVersions returns a page of the versions that have an object.
func (t Trash) SearchVersions(ctx context.Context, search protocol.VersionSearch) (page protocol.VersionPage, err error) {
	query := names.VersionQuery{IsPrefix: true, After: search.Cursor}
	if search.Name != "" {
		if query, err = parseKeySelection(search.KeySelection); err != nil {
			return page, err
		}
	}
	versions, hasMore, err := t.Names.ListVersions(ctx, query)
	if hasMore {
		page.Next = versions[len(versions)-1].Position
	}
	page.Versions = []protocol.FoundVersion{}
	for _, version := range versions {
		if version.HasObject && matchesSearch(version.Change, search) {
			name := protocol.ObjectNamePrefix + version.BucketName + "/" + version.Object.Name
			page.Versions = append(page.Versions, protocol.FoundVersion{Name: name, Position: version.Position, Tenant: version.Change.Tenant, IsDelete: version.IsDelete})
		}
	}
	return page, err
}

func matchesSearch(change protocol.KeyChange, search protocol.VersionSearch) bool {
	return change.UnixMilli >= search.SinceUnixMilli && (search.BeforeUnixMilli == 0 || change.UnixMilli < search.BeforeUnixMilli) &&
		(search.TokenName == "" || search.TokenName == change.TokenName) && (search.Tenant == "" || search.Tenant == change.Tenant) &&
		(search.Site == nil || *search.Site == change.Site) && (search.SinceUnixMilli == 0 || change.TokenName != takedownTokenName)
}

// RecoverKey copies the content of a version, and writes its key again. It reports any error after the first copy in the outcome.
func (t Trash) RecoverKey(ctx context.Context, request protocol.KeyRecovery) (protocol.ObjectOutcome, error) {
	query, err := parseKeySelection(protocol.KeySelection{Name: request.Name})
	if err != nil {
		return protocol.ObjectOutcome{}, err
	}
	err = t.Names.RunWrite(names.WithTokenName(ctx, recoveryTokenName), func(ctx context.Context) error { return t.recoverVersion(ctx, query, request) })
	switch {
	case err == nil:
		return protocol.ObjectOutcome{ID: request.Name, State: protocol.ObjectRecovered, Detail: request.Name}, nil
	case errors.Is(err, errWrittenSince), errors.Is(err, names.ErrPreconditionFailed):
		return protocol.ObjectOutcome{ID: request.Name, State: protocol.ObjectLive, Detail: errWrittenSince.Error()}, nil
	case errors.Is(err, trash.ErrTakenDown), errors.Is(err, trash.ErrEraseRequested):
		return protocol.ObjectOutcome{ID: request.Name, State: protocol.ObjectDeleted, Detail: err.Error()}, nil
	}
	return protocol.ObjectOutcome{ID: request.Name, State: protocol.ObjectRefused, Detail: err.Error()}, nil
}

func (t Trash) recoverVersion(ctx context.Context, query names.VersionQuery, request protocol.KeyRecovery) error {
	bucket, _, err := t.Names.GetObject(ctx, query.BucketName, query.Name)
	if err == nil && !request.ReplacesNewer {
		return errWrittenSince
	} else if err != nil && !errors.Is(err, names.ErrObjectNotFound) {
		return err
	}
	version, err := t.findVersion(ctx, query, request)
	if err != nil {
		return err
	} else if version.Change.Tenant != bucket.Tenant {
		return errors.New("its bucket now belongs to another tenant")
	}
	if version.Change.TokenName == takedownTokenName { // an erasure may have yet to mark its objects
		return trash.ErrTakenDown
	}
	if len(version.Object.IDs) == 0 { // an empty object has no ID with a takedown mark
		if idsByName, err := t.ListTakenDownIDs(ctx, []string{request.Name}); err != nil {
			return err
		} else if len(idsByName) > 0 {
			return trash.ErrTakenDown
		}
	}
	return t.copyAndBind(ctx, bucket, version.Object, names.Condition{IfAbsent: !request.ReplacesNewer})
}

// findVersion gives errWrittenSince if the key has had a later object that request would supersede.
func (t Trash) findVersion(ctx context.Context, query names.VersionQuery, request protocol.KeyRecovery) (found names.Version, _ error) {
	query.After = request.Position[:max(len(request.Position)-1, 0)] // precedes the version
	for hasMore := true; hasMore && (!found.HasObject || !request.ReplacesNewer); {
		versions, isTruncated, err := t.Names.ListVersions(ctx, query)
		if err != nil {
			return found, err
		}
		for _, version := range versions {
			if query.After = version.Position; bytes.Equal(version.Position, request.Position) {
				found = version
			} else if found.HasObject && version.HasObject && !request.ReplacesNewer {
				return found, errWrittenSince
			}
		}
		hasMore = isTruncated
	}
	if !found.HasObject {
		return found, errors.New("its version has been erased")
	}
	return found, nil
}

// copyAndBind treats the copies as StoreAndBind does its object.
func (t Trash) copyAndBind(ctx context.Context, bucket names.Bucket, object names.Object, condition names.Condition) (err error) {
	originals, entries := object.IDs, []*ledger.Entry(nil)
	object.IDs, object.ModifiedAt, object.IsCopy = nil, t.Names.Objects.ExpiryClock.GetUploadTime(), false
	defer func() {
		for _, entry := range entries {
			entry.RecordOutcome(err == nil)
		}
	}()
	for _, original := range originals {
		copyID, entry, copyErr := t.CopyObject(ctx, original, true, t.Names.PrepareBinding(ctx, names.Target{BucketName: bucket.Name, Name: object.Name}))
		if entries = append(entries, entry); copyErr != nil {
			t.discardObjects(ctx, object.IDs)
			return copyErr
		}
		object.IDs = append(object.IDs, copyID)
	}
	if err = t.Names.PutObject(ctx, bucket, object, condition); isRefusal(err) {
		t.discardObjects(ctx, object.IDs)
	} else if pending, isPending := errors.AsType[*names.PendingWriteError](err); isPending {
		for _, id := range object.IDs {
			t.Names.Resolver.AddBinding(id, pending)
		}
	}
	return err
}

func (t Trash) discardObjects(ctx context.Context, ids []objectid.ID) {
	for _, id := range ids {
		t.Names.Resolver.discardObject(context.WithoutCancel(ctx), id)
	}
}
