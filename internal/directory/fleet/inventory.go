package fleet

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// maxReportsPerCommand bounds how long one part of an inventory occupies the Raft goroutine.
const maxReportsPerCommand = 256

// checkRegistration guards an inventory: until the reporting process is registered, shards could still enter the
// records without being reported.
func (f *Fleet) checkRegistration(id cluster.DiskID, process cluster.ProcessID) error {
	if process == 0 || f.GetDisk(id).Process != process {
		return errcode.Errorf(errcode.Conflict, "disk %s is not registered to process %s", id, process)
	}
	return nil
}

// DigestInventory serves protocol.DigestInventory.
func (f *Fleet) DigestInventory(_ context.Context, request protocol.DigestInventoryRequest) (digest metadata.InventoryDigest, err error) {
	request.Disk = f.findRecordedID(request.Disk, request.Process)
	if err := f.checkRegistration(request.Disk, request.Process); err != nil {
		return digest, err
	}
	err = f.options.State.View(func(view state.View) error {
		digest, err = view.DigestDisk(request.Disk)
		return err
	})
	return digest, err
}

// HandleShardReport serves protocol.ReportShards. Of an inventory it commits only what differs from the records.
func (f *Fleet) HandleShardReport(ctx context.Context, request protocol.ReportShardsRequest) (protocol.Empty, error) {
	local := f.options.State
	request.Disk = f.findRecordedID(request.Disk, request.Process)
	if err := f.checkRegistration(request.Disk, request.Process); err != nil {
		return protocol.Empty{}, err
	}
	changed, lost := request.Shards, []state.DiskShardKey(nil)
	if request.Inventory {
		err := local.View(func(view state.View) (err error) {
			changed, lost, err = view.DiffInventory(request.Disk, request.Shards, request.Unchanged)
			return err
		})
		if err != nil {
			return protocol.Empty{}, err
		}
	}
	for isLast := false; !isLast; {
		command := state.ReportShards{Process: request.Process, Disk: request.Disk}
		command.Shards, changed = splitPrefix(changed, maxReportsPerCommand)
		command.Lost, lost = splitPrefix(lost, maxReportsPerCommand)
		isLast = len(changed)+len(lost) == 0
		command.CompletesInventory = isLast && request.Inventory
		if _, err := local.Propose(ctx, command); err != nil {
			return protocol.Empty{}, err
		}
		if _, err := f.queueUnknownShards(request.Disk, request.Process, command.Shards); err != nil {
			return protocol.Empty{}, err
		}
	}
	return protocol.Empty{}, nil
}

func splitPrefix[Element any](elements []Element, maxLength int) (prefix, rest []Element) {
	length := min(len(elements), maxLength)
	return elements[:length], elements[length:]
}
