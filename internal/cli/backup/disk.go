package backup

import (
	"fmt"
	"io"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/identity"
)

const diskPageBytes = 512 << 10

// SaveFromDisk writes a backup of the stopped member whose identity is owner. It has what that member had received.
func SaveFromDisk(dataDirectory string, owner identity.Identity, output io.Writer) (totals Totals, err error) {
	err = consensus.ReadStoppedMember(dataDirectory, func(member consensus.StoppedMember) error {
		if member.Owner != owner.String() {
			return fmt.Errorf("%s belongs to %s, expected %s", dataDirectory, member.Owner, owner)
		}
		if _, isComplete := applyCommands(member, member.Committed); !isComplete {
			member.Tail = nil
		}
		view := state.View{Reader: member.State}
		header, err := readHeader(view, owner, member.ModifiedAt)
		if err != nil {
			return err
		}
		totals = Totals{KeyCount: len(header.Keys), UnlistedSite: header.UnlistedSite}
		return writeFile(output, header, func(writePage func(metadata.SyncRecords) error) error {
			totals.VolumeCount, err = copyScan(writePage, func(start metadata.ScanPosition) (metadata.SyncRecords, metadata.ScanPosition, error) {
				return view.ReadScanPage(start, diskPageBytes)
			})
			if err != nil {
				return err
			}
			// A delete in the tail may have been acknowledged, and may take effect if it was not. A volume there is
			// left to the stores' reports, because its ID may have been issued again.
			tombstones, _ := applyCommands(member, member.Tail)
			return writePage(metadata.SyncRecords{Tombstones: tombstones})
		})
	})
	return totals, err
}

// applyCommands returns the tombstones that the commands add. It stops at one that cannot be applied, after which
// nothing was acknowledged.
func applyCommands(member consensus.StoppedMember, commands [][]byte) (tombstones []metadata.TombstoneSet, isComplete bool) {
	for _, command := range commands {
		_, changes, err := replicated.ApplyCommand(member.State, command)
		if err != nil {
			return tombstones, false
		}
		tombstones = append(tombstones, changes.Tombstones...)
	}
	return tombstones, true
}

func readHeader(view state.View, owner identity.Identity, modifiedAt time.Time) (Header, error) {
	meta, err := view.GetMeta()
	if err != nil {
		return Header{}, err
	}
	// After a rollback the import is incomplete too, but the directory still has its earlier state.
	if !meta.IsImported() && meta.Origin == 0 {
		return Header{}, state.ErrNotImported
	}
	header := Header{Cluster: owner.Cluster, StartedAt: modifiedAt.UTC(), Keys: meta.Keys, ClusterVersion: meta.ClusterVersion, UnlistedSite: new(owner.Site.GetPeer())}
	nodes, err := view.ListNodes()
	for _, node := range nodes {
		if !node.Removed {
			header.addNodes(protocol.NodeStatus{Node: node.Node})
		}
	}
	return header, err
}
