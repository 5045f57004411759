package store

import (
	"slices"

	"github.com/mipic/haystore/internal/clock"
	"github.com/mipic/haystore/internal/rpc"
)

// FillHeartbeat adds the store's disks and reports. It performs no I/O and waits for none. Heartbeats must not
// overlap.
func (s *Store) FillHeartbeat(request *rpc.HeartbeatRequest) {
	request.Node.Disks = s.node.Disks
	for _, disk := range s.disks {
		disk.reporter.beginHeartbeat()
		request.Disks = append(request.Disks, disk.getReport())
		request.Removed = append(request.Removed, disk.remover.listCompleted()...)
	}
	request.HotVolumes = s.readRates.takeHotVolumes(clock.Now())
}

// HandleHeartbeat passes the directory's reply to each disk's goroutines. It does not block.
func (s *Store) HandleHeartbeat(request rpc.HeartbeatRequest, response rpc.HeartbeatResponse) {
	for _, disk := range s.disks {
		isClone := slices.Contains(response.ClonedDisks, disk.ID)
		if wasClone := disk.isClone.Swap(isClone); isClone && !wasClone {
			disk.logger.Error("disk is a clone of one that another node holds, so it takes no writes and counts as no replica; "+
				"stop this node and empty the directory to give it a new ID", "id", disk.ID)
		}
		disk.reporter.setInventoryNeeded(!isClone && slices.Contains(response.InventoryNeeded, disk.ID))
		disk.remover.updateOrders(request.Removed, response.Remove)
	}
}
