package main

import (
	"math/rand/v2"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/protocol"
)

// The events in this file are legitimate requests, which matter when they coincide with faults. None is forced.

// removeNode gives up a stopped node, which returns all the same.
func removeNode(f *fault) {
	f.changeStoppedMachines(f.pickNodes(pickElement([]int{1, 1, 2})), func(m *machine) {
		f.waitForRepair()
		f.declareRegisterLoss(m)
		f.recordChange("removes %s: error %v", m, f.admin.Remove(f.faultPhase, m.site, admin.Selection{Name: m.name}, false))
	})
}

func drainNode(f *fault) {
	m := f.pickNodes(1)[0]
	f.recordChange("drains %s: error %v", m, f.admin.SetDraining(f.faultPhase, m.site, admin.Selection{Name: m.name}, true, false))
	f.waitForRepair()
	f.cancelDrain(m.site, m.name)
}

func startOperation(f *fault) {
	request := admin.OperationRequest{Kind: pickElement([]protocol.OperationKind{protocol.OperationSeal, protocol.OperationConvert, protocol.OperationCompact, protocol.OperationScrub}), PurgesTrash: new(true)}
	err := f.admin.RunOperation(f.faultPhase, pickElement(bothSites), request, func(admin.Operation) bool { return true })
	f.recordChange("starts %s: error %v", request.Kind, err)
}

// maxLargeUploads bounds the CPU time of a seed.
const maxLargeUploads = 3

// uploadLargeObject sends a clip or an object with parts, and may delete it again.
func uploadLargeObject(f *fault) {
	if f.largeUploadCount++; f.largeUploadCount > maxLargeUploads {
		return
	}
	upload := f.client.UploadObject(f.pickGatewayURL(), history.Content{Seed: rand.Uint64(), Size: pickElement([]int64{1 << 20, 16 << 20}) + rand.Int64N(1<<16)})
	if f.recordChange("%s", upload); upload.IsAcknowledged() {
		f.waitForRepair()
		if f.client.GetObject(f.pickGatewayURL(), upload); drawChance(0.5) {
			f.client.DeleteObject(f.pickGatewayURL(), upload)
		}
	}
}
