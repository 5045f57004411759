package named_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/named"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// interleavedTable calls beforePut once, ahead of the next write.
type interleavedTable struct {
	names.Table
	beforePut func()
}

func (i *interleavedTable) PutObject(ctx context.Context, bucket names.Bucket, object names.Object, condition names.Condition) error {
	if beforePut := i.beforePut; beforePut != nil {
		i.beforePut = nil
		beforePut()
	}
	return i.Table.PutObject(ctx, bucket, object, condition)
}

func TestRepeatedPutIsLinkedToTheObjectThatItReplaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, logger := rpctest.NewMemoryCluster(t), slog.New(slog.DiscardHandler)
		table := &interleavedTable{Table: tabletest.NewClients(tabletest.StartPair(t, network, protocol.AllHashRanges, 1))[cluster.SiteA]}
		var links []metadata.CopyLink
		member, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.DeleteNeedles, func(_ context.Context, request protocol.DeleteNeedlesRequest) (response protocol.DeleteNeedlesResponse, _ error) {
				links = append(links, request.CopyLinks...)
				return response, nil
			})
		})
		directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{member.Address})
		service := &named.Service{Table: table, Objects: &objects.Service{}}
		service.Objects.Deletion = deletion.NewBatcher(directory, remotesite.NewMonitor(directory, logger), logger)
		bucket, err := table.CreateBucket(t.Context(), names.Bucket{Name: "bucket"})
		require.NoError(t, err)
		putObject := func(sequence cluster.Sequence, checksum uint32) objectid.ID {
			id := objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: sequence}, Size: 1, Checksum: checksum, MediaCode: 1}
			require.NoError(t, service.PutObject(t.Context(), bucket, names.Object{Name: "key", IDs: []objectid.ID{id}}, names.Condition{}))
			return id
		}
		putObject(0, 1)
		first, repeat := putObject(1, 2), putObject(2, 2)
		require.Equal(t, []metadata.CopyLink{{Object: repeat.Needle, CopyID: first.FormatUnsigned()}}, links)

		table.beforePut = func() { first = putObject(3, 3) }
		repeat = putObject(4, 3)
		knownbug.ExpectFailure(t, "s3-erased-despite-repeated-put", func(t require.TestingT) {
			require.Contains(t, links, metadata.CopyLink{Object: repeat.Needle, CopyID: first.FormatUnsigned()})
		})
	})
}
