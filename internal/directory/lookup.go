package directory

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// The handlers in this file run on every member.

func (d *Directory) lookupNeedle(_ context.Context, key cluster.NeedleKey) (response protocol.LookupNeedleResponse, err error) {
	if _, err := d.state.GetUsableMeta(); err != nil {
		return response, err
	}
	response.Route.Volume = key.Volume
	err = d.state.View(func(view state.View) error {
		tombstones, err := view.GetTombstones(key.Volume, 0)
		if err != nil {
			return err
		}
		response.Deleted = tombstones.Contains(uint32(key.Sequence))
		volume, err := view.GetVolume(key.Volume)
		if volume != nil {
			response.Route = volume.GetRoute()
		}
		return err
	})
	d.state.ReadTopology(func(topology *replicated.Topology) {
		for _, id := range response.Route.Disks {
			if owner, exists := topology.FindOwner(id); exists {
				response.Nodes = append(response.Nodes, owner.NodeRecord)
			}
		}
	})
	return response, err
}

func (d *Directory) getKeys(ctx context.Context, _ protocol.Empty) (protocol.GetKeysResponse, error) {
	meta, err := d.state.AwaitImportedBarrier(ctx)
	response := protocol.GetKeysResponse{Keys: meta.Keys, LostKeys: meta.LostKeys, MayLackEarlierKeys: MayLackEarlierKeys(meta, d.hasBootstrapFile)}
	if err != nil {
		return response, err
	}
	err = d.state.View(func(view state.View) error {
		stores, err := view.ListSkippedStores()
		response.HasSkippedStores = slices.ContainsFunc(stores, func(store metadata.SkippedStore) bool { return !store.IsSettled })
		return err
	})
	return response, err
}

func (d *Directory) sampleNodes(_ context.Context, request protocol.SampleNodesRequest) (protocol.SampleNodesResponse, error) {
	if _, err := d.state.GetUsableMeta(); err != nil {
		return protocol.SampleNodesResponse{}, err
	}
	type candidate struct {
		node cluster.Node
		rank int
	}
	const rankRepeatedMachine, rankNoGateway, rankProbation, rankUnhealthy = 1, 2, 4, 8
	var candidates []candidate
	d.state.ReadTopology(func(topology *replicated.Topology) {
		for _, node := range topology.Nodes {
			if node.Removed || node.Health == cluster.Down {
				continue
			}
			next := candidate{node: node.Node}
			if node.Health == cluster.Probation {
				next.rank = rankProbation
			} else if node.Health != cluster.Healthy {
				next.rank = rankUnhealthy
			}
			if node.Node.URL == "" {
				next.rank += rankNoGateway
			}
			candidates = append(candidates, next)
		}
	})
	compareRanks := func(left, right candidate) int { return cmp.Compare(left.rank, right.rank) }
	rand.Shuffle(len(candidates), func(left, right int) { candidates[left], candidates[right] = candidates[right], candidates[left] })
	slices.SortStableFunc(candidates, compareRanks)
	machines := map[string]bool{}
	for index := range candidates {
		if machines[candidates[index].node.Machine] {
			candidates[index].rank += rankRepeatedMachine
		}
		machines[candidates[index].node.Machine] = true
	}
	slices.SortStableFunc(candidates, compareRanks)

	var response protocol.SampleNodesResponse
	for _, counted := range candidates {
		if counted.rank&^rankRepeatedMachine == candidates[0].rank&^rankRepeatedMachine {
			response.PreferredCount++
		}
	}
	for _, chosen := range candidates {
		// Suspect nodes are only a fallback for the others.
		if len(response.Nodes) >= request.Count || chosen.rank >= rankUnhealthy && candidates[0].rank < rankUnhealthy {
			break
		}
		response.Nodes = append(response.Nodes, chosen.node)
	}
	return response, nil
}

func (d *Directory) describeVolume(ctx context.Context, created protocol.DescribeVolumeRequest) (response protocol.DescribeVolumeResponse, err error) {
	if created.IsLinearizable {
		_, err = d.state.AwaitImportedBarrier(ctx)
	} else {
		_, err = d.state.GetUsableMeta()
	}
	if err != nil {
		return response, err
	}
	volume, err := d.state.GetVolume(created.ID)
	if err != nil {
		return response, err
	}
	d.state.ReadTopology(func(topology *replicated.Topology) {
		response = topology.DescribeVolume(created.ListWriteReplicas(d.options.Endpoint.Site), volume)
	})
	return response, nil
}
