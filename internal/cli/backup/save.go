package backup

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// callTimeout covers an election, and a page over a slow link.
	callTimeout = 20 * time.Second
	// peerTimeout is how long a backup waits for the list of the other site's stores.
	peerTimeout = 5 * time.Second
)

// Totals counts what was saved or restored.
type Totals struct {
	KeyCount, VolumeCount int
	// UnlistedSite is that of the backup's Header.
	UnlistedSite *cluster.Site
}

func callDirectory[Request, Response any](ctx context.Context, method protocol.Method[Request, Response], directory *rpc.DirectoryClient, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := rpc.CallDirectory(ctx, directory, method, request)
	if err != nil {
		err = fmt.Errorf("directory of site %s: %w", directory.Site, err)
	}
	return response, err
}

func listStores(nodes []protocol.NodeStatus) (stores []Store) {
	for _, status := range nodes {
		stores = appendStore(stores, status.Node)
	}
	return stores
}

// appendStore skips a node without disks.
func appendStore(stores []Store, node cluster.Node) []Store {
	if len(node.Disks) == 0 {
		return stores
	}
	return append(stores, Store{Name: node.Name, Endpoint: node.Endpoint})
}

// Save writes a backup of a running directory. It needs no snapshot, because sync records only grow. peer supplies only
// the addresses of its stores, and need not answer.
func Save(ctx context.Context, own, peer *rpc.DirectoryClient, output io.Writer) (totals Totals, err error) {
	header := Header{Cluster: own.Client.GetIdentity().Cluster, StartedAt: time.Now().UTC()}
	keys, err := callDirectory(ctx, protocol.GetKeys, own, protocol.Empty{})
	if err != nil {
		return totals, err
	}
	header.Keys, totals.KeyCount = keys.Keys, len(keys.Keys)
	request := protocol.SiteStatusRequest{OmitHealthyDisks: true}
	ownSite, err := callDirectory(ctx, protocol.GetSiteStatus, own, request)
	if err != nil {
		return totals, err
	}
	peerCtx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	peerSite, err := rpc.CallDirectory(peerCtx, peer, protocol.GetSiteStatus, request)
	if err != nil {
		header.UnlistedSite = new(ownSite.Directory.Site.GetPeer())
	}
	header.Stores, totals.UnlistedSite = listStores(append(ownSite.Nodes, peerSite.Nodes...)), header.UnlistedSite
	err = writeFile(output, header, func(writePage func(metadata.SyncRecords) error) error {
		for end := (protocol.PageEnd{More: true}); end.More; {
			page, err := callDirectory(ctx, protocol.ListVolumes, own, protocol.ListVolumesRequest{PageRequest: protocol.PageRequest{Start: end.Next}, IncludeTombstones: true})
			if err != nil {
				return err
			}
			var syncRecords metadata.SyncRecords
			for _, volume := range page.Volumes {
				syncRecords.Volumes = append(syncRecords.Volumes, volume.VolumeSyncRecord)
				if volume.DeletedCount > 0 {
					syncRecords.Tombstones = append(syncRecords.Tombstones, metadata.TombstoneSet{Volume: volume.Volume.ID, Bitmap: volume.Tombstones})
				}
			}
			if err := writePage(syncRecords); err != nil {
				return err
			}
			end, totals.VolumeCount = page.PageEnd, totals.VolumeCount+len(page.Volumes)
		}
		return nil
	})
	return totals, err
}
