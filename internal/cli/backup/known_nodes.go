package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// maxMapsPerSite bounds the gateways whose volume maps are read. Each map has all nodes of its site.
const maxMapsPerSite = 8

func (r *restore) listKnownNodes(ctx context.Context, gateway Store) (protocol.GatewayRecords, error) {
	return r.fetchGatewayRecords(ctx, gateway, protocol.ListGatewayRecordsRequest{ListsNodes: true})
}

// importKnownNodes imports the disks of the gateways' volume maps, which include those that joined and left since the
// backup. It returns the gateways of the maps and of the logged registrations that were not read.
func (r *restore) importKnownNodes(ctx context.Context) (unreadGateways []metadata.SkippedStore, _ error) {
	var disks []metadata.KnownDisk
	var mapCounts [2]int
	isListed, isRead := map[metadata.KnownDisk]bool{}, map[Store]bool{}
	addDisk := func(disk metadata.KnownDisk) {
		if !isListed[disk] {
			disks, isListed[disk] = append(disks, disk), true
		}
	}
	addUnreadGateway := func(id metadata.SkippedStore, endpoint cluster.Endpoint, hasStore bool) {
		if slices.Contains(unreadGateways, id) || slices.ContainsFunc(r.answeredGateways, func(read Store) bool { return read.getID() == id || read.Endpoint == endpoint }) {
			return
		}
		if unreadGateways = append(unreadGateways, id); !hasStore { // confirm-destroyed needs a disk
			addDisk(r.newGatewayDisk(id))
		}
	}
	// A gateway that is newer than the backup may have missed a disk.
	older := slices.DeleteFunc(slices.Clone(r.answeredGateways), func(gateway Store) bool { return !containsNode(r.header.Gateways, gateway.getID()) })
	for _, gateway := range slices.Concat(older, r.answeredGateways) {
		site := gateway.Endpoint.Site
		if isRead[gateway] || mapCounts[site] == maxMapsPerSite {
			continue
		}
		isRead[gateway], mapCounts[site] = true, mapCounts[site]+1
		page, err := r.listKnownNodes(ctx, gateway)
		if err != nil {
			return nil, fmt.Errorf("gateway %s of site %s: %w", gateway.Name, site, err)
		}
		for _, node := range page.Gateways {
			addUnreadGateway(metadata.SkippedStore{Site: site, Name: node.Name}, node.Endpoint, len(node.Disks) > 0)
		}
		for _, disk := range page.KnownDisks {
			addDisk(disk)
		}
	}
	for _, gateway := range r.registrations {
		id := metadata.SkippedStore{Site: gateway.Endpoint.Site, Name: gateway.Name}
		if r.logProblems[id.String()] == "" { // a removed gateway is reported, and not awaited
			addUnreadGateway(id, gateway.Endpoint, gateway.HasStore)
		}
	}
	for batch := range slices.Chunk(disks, recordsPerPush) {
		if err := r.importer.pushSyncRecords(ctx, metadata.SyncRecords{KnownDisks: batch}); err != nil {
			return nil, err
		}
	}
	return unreadGateways, nil
}
