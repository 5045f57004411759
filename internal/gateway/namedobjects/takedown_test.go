package namedobjects_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// slowTable has an empty object under every name. Each call takes two round trips of 100 ms.
type slowTable struct {
	names.Table
	mutex        sync.Mutex
	uploads      []names.Upload
	deletedNames []string
}

func (s *slowTable) runCall(ctx context.Context, call func()) error {
	time.Sleep(200 * time.Millisecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() == nil {
		call()
		return nil
	}
	return ctx.Err()
}

func (s *slowTable) GetObject(ctx context.Context, _, name string) (names.Bucket, names.Object, error) {
	return names.Bucket{}, names.Object{Name: name}, s.runCall(ctx, func() {})
}

func (s *slowTable) DeleteObject(ctx context.Context, _ names.Bucket, name string, _ names.Condition) error {
	return s.runCall(ctx, func() { s.deletedNames = append(s.deletedNames, name) })
}

func (s *slowTable) ListUploads(ctx context.Context, _ names.Bucket, query names.ListQuery) (page names.Page[names.Upload], _ error) {
	err := s.runCall(ctx, func() {
		matches := slices.DeleteFunc(slices.Clone(s.uploads), func(upload names.Upload) bool {
			return !strings.HasPrefix(upload.Name+"\x00", query.Prefix) || upload.Name == query.After && upload.ID <= query.AfterUploadID
		})
		page.Items, page.IsTruncated = matches[:min(len(matches), query.Limit)], len(matches) > query.Limit
	})
	return page, err
}

func (s *slowTable) ListVersions(ctx context.Context, _ names.VersionQuery) ([]names.Version, bool, error) {
	return nil, false, s.runCall(ctx, func() {})
}

func (s *slowTable) ListParts(ctx context.Context, _ names.Bucket, _, _ string, _, _ int) ([]names.Part, bool, error) {
	return nil, false, s.runCall(ctx, func() {})
}

func (s *slowTable) RemoveUpload(ctx context.Context, _ names.Bucket, name, uploadID string) ([]objectid.ID, error) {
	return nil, s.runCall(ctx, func() {
		s.uploads = slices.DeleteFunc(s.uploads, func(upload names.Upload) bool { return upload.Name == name && upload.ID == uploadID })
	})
}

func TestTakedownAbortsManyOpenUploads(t *testing.T) {
	for uploadCount, expectedStates := range map[int][]string{
		200:                   {protocol.ObjectDeleted},
		names.MaxPageSize:     {protocol.ObjectDeleted},
		names.MaxPageSize + 1: {protocol.ObjectPending, protocol.ObjectDeleted},
	} {
		synctest.Test(t, func(t *testing.T) {
			table, otherUpload := &slowTable{}, names.Upload{Name: "key2", ID: "other"}
			for index := range uploadCount {
				table.uploads = append(table.uploads, names.Upload{Name: "key", ID: fmt.Sprintf("%04d", index)})
			}
			table.uploads = append(table.uploads, otherUpload)
			network, link := rpctest.NewMemoryCluster(t), remotesite.NewMonitor(nil, slog.New(slog.DiscardHandler))
			endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
				rpc.Handle(server, protocol.ListGroupLinks, func(context.Context, []cluster.NeedleKey) ([]metadata.CopyLink, error) { return nil, nil })
			})
			directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})
			service := namedobjects.Trash{Service: &trash.Service{Directory: directory, PeerDirectory: directory, Link: link}, Names: &namedobjects.Service{Table: table, Link: link}}
			for _, expectedState := range expectedStates {
				outcomes, err := service.TakeDownObjects(t.Context(), []string{"s3://bucket/key", "s3://bucket/unrelated"})
				require.NoError(t, err)
				require.Equal(t, expectedState, outcomes[0].State, outcomes[0].Detail)
				require.Equal(t, protocol.ObjectDeleted, outcomes[1].State, outcomes[1].Detail)
				require.Equal(t, expectedState == protocol.ObjectDeleted, slices.Contains(table.deletedNames, "key"))
			}
			require.Equal(t, []names.Upload{otherUpload}, table.uploads)
		})
	}
}
