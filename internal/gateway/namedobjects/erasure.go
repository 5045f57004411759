package namedobjects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// An erasure first deletes the keys and aborts the uploads, which turns all their objects into versions. It then erases
// the versions, and removes each once that is proven. So it needs no state of its own, and may be repeated at any point.

// maxErasedIDs bounds the IDs of one check, and the versions of one page.
const maxErasedIDs = 200

// takedownTokenName identifies the deletes of a takedown or an erasure in the versions.
const takedownTokenName = "admin takedown"

func parseKeySelection(selection protocol.KeySelection) (query names.VersionQuery, _ error) {
	query = names.VersionQuery{IsPrefix: selection.IsRecursive, After: selection.Cursor}
	path, hasScheme := strings.CutPrefix(selection.Name, protocol.ObjectNamePrefix)
	query.BucketName, query.Name, _ = strings.Cut(path, "/")
	switch {
	case selection.IsRecursive && !strings.HasSuffix(path, "/"):
		return query, errcode.Errorf(errcode.Invalid, "prefix is %q, expected one that ends in a slash", selection.Name)
	case !hasScheme || query.BucketName == "" || query.Name == "" && !selection.IsRecursive || strings.Contains(path, "\x00"):
		return query, errcode.Errorf(errcode.Invalid, "name is %q, expected %sBUCKET/KEY", selection.Name, protocol.ObjectNamePrefix)
	}
	return query, nil
}

// parseErasure refuses a cluster whose writes leave no versions.
func (t Trash) parseErasure(selection protocol.KeySelection) (names.VersionQuery, error) {
	if version := t.Objects.GetClusterVersion(); version == 0 {
		return names.VersionQuery{}, errcode.Errorf(errcode.Unavailable, "this gateway has not yet learned the cluster version from its directory")
	} else if version < cluster.Version6 {
		return names.VersionQuery{}, errcode.Errorf(errcode.Conflict, "an erasure by name needs cluster version %d, and the cluster has %d", cluster.Version6, version)
	}
	return parseKeySelection(selection)
}

// DeletePrefix aborts a page of the uploads under a prefix, or after those hides a page of the source's keys or deletes a page of its own.
func (t Trash) DeletePrefix(ctx context.Context, selection protocol.KeySelection) (page protocol.KeyErasurePage, _ error) {
	query, err := t.parseErasure(selection)
	if err != nil {
		return page, err
	} else if !query.IsPrefix || query.Name == "" {
		return page, errcode.Errorf(errcode.Invalid, "prefix is %q, expected %sBUCKET/PREFIX/ with a nonempty PREFIX", selection.Name, protocol.ObjectNamePrefix)
	}
	bucket, err := t.Names.GetBucket(ctx, query.BucketName)
	if errors.Is(err, names.ErrBucketNotFound) {
		return page, nil
	} else if err != nil {
		return page, err
	}
	err = t.Names.RunWrite(names.WithTokenName(ctx, takedownTokenName), func(ctx context.Context) (err error) {
		page, err = t.deletePrefixPage(ctx, bucket, query)
		return err
	})
	return page, err
}

// deletePrefixPage begins with the uploads, which could otherwise be completed behind the listing.
func (t Trash) deletePrefixPage(ctx context.Context, bucket names.Bucket, query names.VersionQuery) (page protocol.KeyErasurePage, _ error) {
	listing := names.ListQuery{Prefix: query.Name, Limit: names.MaxPageSize, IncludesTakenDown: true}
	if sourceAfter, precedesKeys := strings.CutPrefix(string(query.After), uploadCursor); precedesKeys || len(query.After) == 0 {
		uploads, err := t.Names.ListUploads(ctx, bucket, listing)
		if err == nil {
			err = t.Names.AbortUploads(ctx, bucket, uploads.Items)
		}
		if page.Count = len(uploads.Items); err != nil || uploads.IsTruncated {
			page.Next = []byte(uploadCursor + sourceAfter)
			return page, err
		}
		// A key that is not copied yet has no row. A copy that precedes its marker is in the listing.
		if sourceAfter, err = t.Sources.HidePrefix(ctx, bucket, query.Name, sourceAfter); err != nil || sourceAfter != "" {
			page.Next = []byte(uploadCursor + sourceAfter)
			return page, err
		}
	} else {
		listing.After = string(query.After)
	}
	keys, err := t.Names.ListObjects(ctx, bucket, listing)
	if err != nil {
		return page, err
	}
	deletions := make([]names.Deletion, len(keys.Items))
	for index, object := range keys.Items {
		deletions[index].Name = object.Name
	}
	refusals, err := t.Names.Table.DeleteObjects(ctx, bucket, deletions)
	page.Count, page.Next = page.Count+len(deletions), []byte(keys.NextAfter)
	return page, cmp.Or(err, cmp.Or(refusals...))
}

// uploadCursor continues with the remaining uploads, and with the source's keys after the name that follows it. No name has a zero byte.
const uploadCursor = "\x00"

// EraseKeys takes down and erases a page of the versions of deleted keys.
func (t Trash) EraseKeys(ctx context.Context, selection protocol.KeySelection) (protocol.KeyErasurePage, error) {
	return t.checkVersionPage(ctx, selection, true)
}

// CheckKeyErasure is EraseKeys without any effect.
func (t Trash) CheckKeyErasure(ctx context.Context, selection protocol.KeySelection) (protocol.KeyErasurePage, error) {
	return t.checkVersionPage(ctx, selection, false)
}

func (t Trash) checkVersionPage(ctx context.Context, selection protocol.KeySelection, isErasing bool) (page protocol.KeyErasurePage, _ error) {
	query, err := t.parseErasure(selection)
	if err != nil {
		return page, err
	}
	page.Outcome = protocol.ObjectOutcome{ID: selection.Name, State: protocol.ObjectErased}
	var ids []objectid.ID
	var bucketErr error
	if len(query.After) == 0 { // before the versions, which a concurrent delete adds to
		if bucketErr = t.checkKeysAbsent(ctx, query, &page.Outcome); bucketErr != nil && !errors.Is(bucketErr, names.ErrBucketNotFound) {
			return page, bucketErr
		}
		if ids, err = t.listEarlierTakedowns(ctx, selection); err != nil {
			return page, err
		}
	}
	query.Limit = maxErasedIDs
	versions, hasMore, err := t.Names.ListVersions(ctx, query)
	switch {
	case err != nil:
		return page, err
	case hasMore:
		page.Next = versions[len(versions)-1].Position
	case bucketErr != nil && len(versions)+len(ids) == 0:
		page.Outcome.State, page.Outcome.Detail = protocol.ObjectNeverIssued, bucketErr.Error()
	}
	isErased, err := t.checkIDs(ctx, append(names.ListVersionIDs(versions), ids...), isErasing, &page.Outcome)
	erased := names.SelectVersions(versions, isErased)
	if page.Count = len(erased); err == nil && isErasing {
		err = t.Names.RunWrite(ctx, func(ctx context.Context) error { return t.Names.RemoveVersions(ctx, erased) })
	}
	if err == nil && !hasMore && page.Outcome.State == protocol.ObjectErased {
		err = t.checkUnrecordedVersions(ctx, query.BucketName, &page.Outcome)
	}
	return page, err
}

// checkUnrecordedVersions makes outcome pending until the erase deadline of the objects that writes have removed from the
// bucket before cluster version 6. Nothing leads from a key to those.
func (t Trash) checkUnrecordedVersions(ctx context.Context, bucketName string, outcome *protocol.ObjectOutcome) error {
	if bucket, err := t.Names.GetBucket(ctx, bucketName); errors.Is(err, names.ErrBucketNotFound) {
		return nil
	} else if err != nil || bucket.HasAllVersions {
		return err
	}
	commitUnix := time.Now().Unix()
	for _, directory := range []*rpc.DirectoryClient{t.Directory, t.PeerDirectory} { // a rebuilt one has committed it again
		versions, err := rpc.CallDirectory(ctx, directory, protocol.GetSiteVersions, protocol.Empty{})
		if err != nil {
			return err
		}
		commitUnix = min(commitUnix, cmp.Or(versions.Version6Unix, commitUnix))
	}
	if end := time.Unix(commitUnix, 0).Add(protocol.VersionRetention); time.Now().Before(end) {
		outcome.State, outcome.Detail = protocol.ObjectPending, fmt.Sprintf("all known versions are erased; objects that were deleted or overwritten before cluster version %d "+
			"leave by their erase deadline, so repeat this after %s", cluster.Version6, end.UTC().Format(time.RFC3339))
	}
	return nil
}

// listEarlierTakedowns covers a single key whose takedown preceded cluster version 6, or has yet to delete it.
func (t Trash) listEarlierTakedowns(ctx context.Context, selection protocol.KeySelection) ([]objectid.ID, error) {
	if selection.IsRecursive {
		return nil, nil
	}
	idsByName, err := t.ListTakenDownIDs(ctx, []string{selection.Name})
	return idsByName[selection.Name], err
}

// checkKeysAbsent makes outcome live if query has an open upload or a key, and otherwise pending while one may be copied.
func (t Trash) checkKeysAbsent(ctx context.Context, query names.VersionQuery, outcome *protocol.ObjectOutcome) error {
	bucket, err := t.Names.GetBucket(ctx, query.BucketName)
	if err != nil {
		return err
	}
	listing := names.ListQuery{Prefix: query.Name, Limit: names.MaxPageSize, IncludesTakenDown: true}
	uploads, err := t.Names.ListUploads(ctx, bucket, listing)
	if len(uploads.Items) > 0 && (query.IsPrefix || uploads.Items[0].Name == query.Name) {
		outcome.State, outcome.Detail = protocol.ObjectLive, fmt.Sprintf("the key %q has an open multipart upload", uploads.Items[0].Name)
	}
	for keys := (names.Page[names.Object]{IsTruncated: true}); err == nil && keys.IsTruncated && len(keys.Items) == 0; listing.After = keys.NextAfter {
		if keys, err = t.Sources.ListObjects(ctx, bucket, listing); len(keys.Items) > 0 && (query.IsPrefix || keys.Items[0].Name == query.Name) {
			outcome.State, outcome.Detail = protocol.ObjectLive, fmt.Sprintf("the key %q exists", keys.Items[0].Name)
		}
	}
	if err != nil || outcome.State != protocol.ObjectErased {
		return err
	}
	isCopying, err := t.Sources.IsCopying(ctx, bucket, query.Name)
	if isCopying {
		outcome.State, outcome.Detail, outcome.NeedsRepeat = protocol.ObjectPending, "the backfill may still be storing a copy", true
	}
	return err
}

// checkIDs makes an erased outcome pending unless all ids are erased.
func (t Trash) checkIDs(ctx context.Context, ids []objectid.ID, isErasing bool, outcome *protocol.ObjectOutcome) (isErased map[objectid.ID]bool, _ error) {
	markPending := func(detail string) {
		if outcome.State == protocol.ObjectErased {
			outcome.State, outcome.Detail = protocol.ObjectPending, detail
		}
	}
	check := t.CheckPurge
	if isErasing {
		if detail, err := t.TakeDownReplacedObjects(ctx, ids); err != nil || detail != "" {
			markPending(detail)
			outcome.NeedsRepeat = true
			return nil, err
		}
		check = t.EraseObjects
	}
	isErased = map[objectid.ID]bool{}
	for batch := range slices.Chunk(ids, maxErasedIDs) {
		results, err := check(ctx, objectid.FormatIDs(batch))
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			outcome.NeedsRepeat = outcome.NeedsRepeat || result.NeedsRepeat
			if isErased[batch[index]] = result.State == protocol.ObjectErased; result.State != protocol.ObjectErased {
				markPending(fmt.Sprintf("the version %s is %s: %s", result.ID, result.State, cmp.Or(result.Detail, `it awaits its delete, or "admin erase"`)))
			}
		}
	}
	return isErased, nil
}
