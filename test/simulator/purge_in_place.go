package main

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/erasure"
	"github.com/mipic/haystore/internal/engine/volume"
)

// eraseKind runs only if -kinds names it.
const eraseKind = "erase"

// eraseObjects deletes objects, and requests their purge together with that of a live one.
func eraseObjects(f *fault) {
	var ids []string
	for index, upload := range pickElements(f.listLiveUploads(), 2+rand.N(4)) {
		if ids = append(ids, upload.ID); index > 0 {
			f.client.DeleteObject(f.pickGatewayURL(), upload)
		}
	}
	outcomes, err := f.admin.EraseObjects(f.faultPhase, ids)
	f.recordChange("erases %v: error %v", outcomes, err)
}

// checkParity requires the parity of each volume with a live needle to encode exactly its data fragments. No shard may be surplus.
func (s *simulation) checkParity() error {
	for _, id := range slices.Sorted(maps.Keys(s.listLiveNeedles())) {
		for _, site := range bothSites {
			fragments := filterShards(s.listShards(id), func(h shard) bool {
				return h.Form != cluster.Replica && h.machine != nil && h.machine.site == site
			})
			if countSpareFragments(fragments) != cluster.ParityFragments || len(fragments) != fragments[0].Stripe.CountFragments() {
				continue
			}
			if err := compareParity(fragments); err != nil {
				return fmt.Errorf("stripe %v: %w", fragments, err)
			}
		}
	}
	return nil
}

func compareParity(fragments []shard) error {
	stored, encoded := make(erasure.Ranges, len(fragments)), make(erasure.Ranges, len(fragments))
	var areaBytes int64
	slices.SortFunc(fragments, func(left, right shard) int { return int(right.Fragment) - int(left.Fragment) }) // parity is longest
	for _, fragment := range fragments {
		opened, err := fragment.disk.openShard(volume.Name{Volume: fragment.Volume, Shard: fragment.Shard})
		if err != nil {
			return err
		}
		defer opened.Close()
		areaBytes = max(areaBytes, opened.GetState().AreaBytes, 1)
		area, err := opened.ReadRange(0, int(areaBytes))
		if err != nil {
			return err
		}
		defer area.Release()
		stored[fragment.Fragment], encoded[fragment.Fragment] = area.Bytes, slices.Clone(area.Bytes)
	}
	err := erasure.Encode(encoded)
	for fragment := range stored {
		if err == nil && !bytes.Equal(stored[fragment], encoded[fragment]) {
			return fmt.Errorf("fragment %d differs from the encoding of the data fragments", fragment)
		}
	}
	return err
}
