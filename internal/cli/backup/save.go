package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// callTimeout covers an election, and a page over a slow link.
	callTimeout = 20 * time.Second
	// peerTimeout is how long a backup waits for the list of the other site's stores.
	peerTimeout = 5 * time.Second

	lostKeysOmission = "both directories are new, and lack the keys of volumes on the stores: " +
		"restore an earlier backup, or give those volumes up with \"haystore admin confirm-new-cluster\""
)

// Totals counts what was saved or restored.
type Totals struct {
	KeyCount, VolumeCount, TableRowCount int
	// Omissions says what the backup may lack.
	Omissions []string
	// ClusterVersion is that of a saved backup's Header.
	ClusterVersion cluster.Version
	// UnlistedSite is that of the backup's Header.
	UnlistedSite *cluster.Site
	// The other counts describe a restore. KeylessCount is that of the volumes which it has omitted.
	ReadStoreCount, SkippedStoreCount, KeylessCount int
	// LogProblems maps SITE=NAME of each gateway whose delete log was incomplete to the reason.
	LogProblems map[string]string
	// LoggedRowCount is that of the rows in the gateways' name logs, including repetitions.
	LoggedRowCount int
	// NameLogProblems says why acknowledged writes of names may be missing.
	NameLogProblems []string
	// FormerlyPublicBuckets names the buckets whose public access the restore has removed.
	FormerlyPublicBuckets []string
	// header is that of a backup of a running directory.
	header Header
	// latestRecordUnix is the directory's time of the backup's latest volume or tombstone, or zero.
	latestRecordUnix int64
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

// Save writes a backup of a running directory. It needs no snapshot, because sync records only grow. peer supplies only
// the addresses of its stores, and need not answer.
func Save(ctx context.Context, own, peer *rpc.DirectoryClient, output io.Writer) (totals Totals, err error) {
	header := Header{Cluster: own.Client.GetIdentity().Cluster, StartedAt: time.Now().UTC()}
	keys, err := callDirectory(ctx, protocol.GetKeys, own, protocol.Empty{})
	if err != nil {
		return totals, err
	}
	header.Keys, totals.KeyCount = keys.Keys, len(keys.Keys)
	if keys.MayLackEarlierKeys && len(keys.LostKeys) > 0 {
		totals.Omissions = append(totals.Omissions, lostKeysOmission)
	}
	if reading, _ := own.ExchangeTime(ctx, sitetime.Count{}); reading.SiteUnixMilli != 0 {
		header.limitStartTime(time.UnixMilli(reading.SiteUnixMilli))
	}
	request := protocol.SiteStatusRequest{OmitHealthyDisks: true}
	ownSite, err := callDirectory(ctx, protocol.GetSiteStatus, own, request)
	if err != nil {
		return totals, err
	}
	peerSite, err := fetchPeerStatus(ctx, own, peer, ownSite.Versions.Committed, request)
	if err != nil {
		header.UnlistedSite, peerSite.Cursor = new(ownSite.Directory.Site.GetPeer()), ownSite.PeerCursor
	}
	header.addNodes(append(ownSite.Nodes, peerSite.Nodes...)...)
	header.Cursors[own.Site], header.Cursors[own.Site.GetPeer()] = ownSite.Cursor, peerSite.Cursor
	header.ClusterVersion, totals.UnlistedSite = ownSite.Versions.Committed, header.UnlistedSite
	totals.ClusterVersion, totals.header = header.ClusterVersion, header
	err = writeFile(output, header, func(writePage func(metadata.SyncRecords) error) error {
		totals.VolumeCount, err = copyScan(writePage, func(start metadata.ScanPosition) (metadata.SyncRecords, metadata.ScanPosition, error) {
			if header.ClusterVersion < cluster.Version3 {
				return readVolumePage(ctx, own, start)
			}
			page, err := callDirectory(ctx, protocol.ScanSyncRecords, own, protocol.ScanSyncRecordsRequest{ScanPosition: start, NewestVersion: cluster.NewestVersion})
			return page.SyncRecords, page.End, err
		})
		return err
	})
	return totals, err
}

// fetchPeerStatus asks the generation of the other site that own's leader accepts. The saved members and a follower may
// lack a substitution, which is possible from cluster.Version4 on.
func fetchPeerStatus(ctx context.Context, own, peer *rpc.DirectoryClient, version cluster.Version, request protocol.SiteStatusRequest) (protocol.SiteStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if version >= cluster.Version4 {
		members, err := rpc.Call(ctx, own.Client, own.GetLastLeader(), protocol.GetMembers, protocol.Empty{})
		if err != nil {
			return protocol.SiteStatus{}, err
		}
		if peer.Client.GetCredentials().RaisePeerGeneration(members.PeerGeneration) {
			peer.SetAddresses(slices.Concat(members.Sites[peer.Site], peer.ListAddresses()))
		}
	}
	return rpc.CallDirectory(ctx, peer, protocol.GetSiteStatus, request)
}

// copyScan writes all pages of a full scan.
func copyScan(writePage func(metadata.SyncRecords) error, readPage func(metadata.ScanPosition) (metadata.SyncRecords, metadata.ScanPosition, error)) (volumeCount int, _ error) {
	for position := (metadata.ScanPosition{}); !position.Complete; {
		syncRecords, end, err := readPage(position)
		if err == nil {
			err = writePage(syncRecords)
		}
		if err != nil {
			return 0, err
		}
		position, volumeCount = end, volumeCount+len(syncRecords.Volumes)
	}
	return volumeCount, nil
}

// readVolumePage serves a backup during an upgrade, when the leader may lack protocol.ScanSyncRecords.
func readVolumePage(ctx context.Context, directory *rpc.DirectoryClient, start metadata.ScanPosition) (syncRecords metadata.SyncRecords, _ metadata.ScanPosition, _ error) {
	page, err := callDirectory(ctx, protocol.ListVolumes, directory, protocol.ListVolumesRequest{PageRequest: protocol.PageRequest{Start: start.NextVolume}, IncludeTombstones: true})
	for _, volume := range page.Volumes {
		syncRecords.Volumes = append(syncRecords.Volumes, volume.VolumeSyncRecord)
		if volume.DeletedCount > 0 {
			syncRecords.Tombstones = append(syncRecords.Tombstones, metadata.TombstoneSet{Volume: volume.Volume.ID, Bitmap: volume.Tombstones})
		}
	}
	return syncRecords, metadata.ScanPosition{NextVolume: page.Next, Complete: !page.More}, err
}
