package fleet

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/rpc"
)

// maxReportsPerCommand bounds how long one part of an inventory occupies the Raft goroutine.
const maxReportsPerCommand = 256

// checkRegistration guards an inventory: until the reporting process is registered, copies could still enter the
// records without being reported.
func (f *Fleet) checkRegistration(id cluster.DiskID, process cluster.ProcessID) error {
	if process == 0 || f.GetDisk(id).Process != process {
		return rpc.Errorf(rpc.CodeConflict, "disk %s is not registered to process %s", id, process)
	}
	return nil
}

// DigestInventory serves rpc.DigestInventory.
func (f *Fleet) DigestInventory(_ context.Context, request rpc.DigestInventoryRequest) (digest rpc.InventoryDigest, err error) {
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

// HandleCopyReport serves rpc.ReportCopies. Of an inventory it commits only what differs from the records.
func (f *Fleet) HandleCopyReport(ctx context.Context, request rpc.ReportCopiesRequest) (rpc.Empty, error) {
	local := f.options.State
	request.Disk = f.findRecordedID(request.Disk, request.Process)
	if err := f.checkRegistration(request.Disk, request.Process); err != nil {
		return rpc.Empty{}, err
	}
	changed, lost := request.Copies, []state.CopyKey(nil)
	if request.Inventory {
		err := local.View(func(view state.View) (err error) {
			changed, lost, err = view.DiffInventory(request.Disk, request.Copies, request.Unchanged)
			return err
		})
		if err != nil {
			return rpc.Empty{}, err
		}
	}
	for isLast := false; !isLast; {
		command := state.ReportCopies{Process: request.Process, Disk: request.Disk}
		command.Copies, changed = splitPrefix(changed, maxReportsPerCommand)
		command.Lost, lost = splitPrefix(lost, maxReportsPerCommand)
		isLast = len(changed)+len(lost) == 0
		command.CompletesInventory = isLast && request.Inventory
		if _, err := local.Propose(ctx, command); err != nil {
			return rpc.Empty{}, err
		}
	}
	return rpc.Empty{}, nil
}

func splitPrefix[Element any](elements []Element, maxLength int) (prefix, rest []Element) {
	length := min(len(elements), maxLength)
	return elements[:length], elements[length:]
}
