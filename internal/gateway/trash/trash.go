package trash

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/restorelog"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/gateway/tenants"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// directoryTimeout outlasts an election, and ends a request soon when a site is unreachable.
const directoryTimeout = 5 * time.Second

// Service serves the deletes of every API, and the administrative requests about deleted objects.
type Service struct {
	Directory, PeerDirectory *rpc.DirectoryClient
	Objects                  *objects.Service
	// VerifyID and FindKey are those of routes.Map.
	VerifyID func(text []byte, abort <-chan struct{}) (objectid.ID, *routes.Key, error)
	FindKey  func(cluster.VolumeID) (*routes.Key, error)
	Link     *remotesite.Monitor
	Log      *restorelog.Log
	Tenants  *tenants.Registry
	Logger   *slog.Logger
	// FindOpenUploads is that of names.Client.
	FindOpenUploads func(ctx context.Context, groups []objectid.ID) (map[objectid.ID]names.Upload, error)

	searchCount atomic.Int32
}

// verifiedID is an issued ID and its index in the response.
type verifiedID struct {
	objectid.ID
	outcome *protocol.ObjectOutcome
}

// verifyIDs gives unverifiedState to an ID whose key no reachable directory has. It waits for the directories only once.
func (s *Service) verifyIDs(ctx context.Context, texts []string, unverifiedState string) (outcomes []protocol.ObjectOutcome, verified []verifiedID, _ error) {
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	outcomes = make([]protocol.ObjectOutcome, len(texts))
	for index, text := range texts {
		outcomes[index] = protocol.ObjectOutcome{ID: text, State: protocol.ObjectNeverIssued}
		idText, _, _ := strings.Cut(text, ".")
		// Text such as a URL may name a live object, so it must not count as never issued.
		if _, err := objectid.Parse(idText); errors.Is(err, objectid.ErrMalformed) {
			return nil, nil, errcode.Errorf(errcode.Invalid, "the entry of ids that starts with %.16q is not an object ID", text)
		}
		if id, _, err := s.VerifyID([]byte(idText), ctx.Done()); err == nil {
			verified = append(verified, verifiedID{id, &outcomes[index]})
		} else if !errors.Is(err, routes.ErrNeverIssued) {
			outcomes[index].State, outcomes[index].Detail = unverifiedState, fmt.Sprintf("the ID cannot be verified: %v", err)
			stopWaiting()
		}
	}
	return outcomes, verified, nil
}

// TakeDownObjects deletes objects in this site whatever the state of the other, and bars their recovery.
func (s *Service) TakeDownObjects(ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
	return s.takeDownObjects(ctx, "", false, texts)
}

// TakeDownBoundObjects is TakeDownObjects for up to protocol.MaxCopyLinkBatch IDs that name has. It records them for
// ListTakenDownIDs. name is empty for the earlier versions of keys.
func (s *Service) TakeDownBoundObjects(ctx context.Context, name string, texts []string) ([]protocol.ObjectOutcome, error) {
	return s.takeDownObjects(ctx, name, true, texts)
}

func (s *Service) takeDownObjects(ctx context.Context, name string, areBound bool, texts []string) ([]protocol.ObjectOutcome, error) {
	outcomes, verified, err := s.verifyIDs(ctx, texts, protocol.ObjectPending)
	if len(verified) == 0 {
		return outcomes, err
	}
	var ids []objectid.ID
	var links []metadata.CopyLink
	copies, copiesErr := s.listLinkedCopies(ctx, verified, areBound) // a failure must not keep the objects readable
	for _, id := range verified {
		if ids = append(ids, id.ID); name != "" {
			links = append(links, metadata.CopyLink{Object: getTakedownGroup(name), CopyID: id.FormatUnsigned()})
		}
	}
	request := metadata.DeleteRequest{IsTakedown: true, IDs: objectid.AppendUnsigned(nil, ids...)}
	for _, id := range ids { // without a name, any key of the tenant may have the object
		if id.IsNamed() && (name != "" || !areBound) && !slices.ContainsFunc(request.Names, func(change metadata.NameChange) bool { return change.Tenant == id.Tenant }) {
			request.Names = append(request.Names, newOutdatedName(id.Tenant, name))
		}
	}
	var marks []cluster.NeedleKey
	for _, id := range slices.Concat(copies, ids) {
		marks = append(marks, id.Needle.WithFlag(cluster.TakedownMark))
	}
	response, err := rpc.CallDirectory(ctx, s.Directory, protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{
		Needles: append(s.Objects.ListNeedles(ctx, ids), marks...), Requests: []metadata.DeleteRequest{request}, CopyLinks: links,
	})
	if err != nil {
		return nil, err
	}
	s.Log.Takedowns.RecordTakedowns(ids, copies)
	s.Log.RecordCopyLinks(links)
	for _, id := range verified {
		s.Objects.Reader.MarkDeleted(id.Needle)
		if id.outcome.State = protocol.ObjectDeleted; !response.IsInBothSites {
			id.outcome.State = protocol.ObjectPending
			id.outcome.Detail = s.describeUnconfirmedTakedown()
		} else if copiesErr != nil {
			id.markPending("deleted, but the search for its copies failed, so try again: %v", copiesErr)
		}
	}
	return outcomes, nil
}

// locateDeleted returns the union of both sites' records, this site's shards first. Purgeable is their intersection.
func (s *Service) locateDeleted(ctx context.Context, volume cluster.VolumeID, sequences *roaring.Bitmap) (merged protocol.LocateDeletedResponse, _ error) {
	for _, directory := range []*rpc.DirectoryClient{s.Directory, s.PeerDirectory} {
		callCtx, cancel := context.WithTimeout(ctx, directoryTimeout)
		response, err := rpc.CallDirectory(callCtx, directory, protocol.LocateDeleted, protocol.VolumeNeedles{Volume: volume, Needles: metadata.NewNeedleSet(sequences)})
		if cancel(); err != nil {
			return merged, fmt.Errorf("directory of site %s: %w", directory.Site, err)
		}
		merged.Deleted, merged.Shards = merged.Deleted.Union(response.Deleted), append(merged.Shards, response.Shards...)
		merged.Garbage, merged.CopyLinks = merged.Garbage.Union(response.Garbage), append(merged.CopyLinks, response.CopyLinks...)
		if directory != s.Directory {
			response.Purgeable = metadata.NewNeedleSet(roaring.And(merged.Purgeable.ToBitmap(), response.Purgeable.ToBitmap()))
			response.SettledCount = min(merged.SettledCount, response.SettledCount)
		}
		merged.SettledCount = response.SettledCount
		merged.Purgeable, merged.NamesAttempts = response.Purgeable, merged.NamesAttempts || response.NamesAttempts
		merged.UnreplayedLog = cmp.Or(merged.UnreplayedLog, response.UnreplayedLog)
		if response.HasOtherFiles && !merged.HasOtherFiles {
			merged.HasOtherFiles, merged.Blocker = true, cmp.Or(response.Blocker, "a job, or a disk that is missing or starting, may have a copy")
		}
	}
	return merged, nil
}
