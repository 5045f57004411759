package backup

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/transport/identity"
)

const diskPageBytes = 512 << 10

// SaveFromDisk writes a backup of the stopped member whose identity is owner. It has what that member had received.
// namesDirectories are those of the table servers that AppendNamesFromDisk is going to read.
func SaveFromDisk(dataDirectory string, namesDirectories []string, owner identity.Identity, output io.Writer) (totals Totals, err error) {
	err = consensus.ReadStoppedMember(dataDirectory, func(member consensus.StoppedMember) error {
		if err := checkOwner(dataDirectory, member, owner); err != nil {
			return err
		}
		_, omittedCount, err := applyCommands(member, member.Committed)
		if err != nil {
			return err
		} else if omittedCount > 0 {
			omittedCount, member.Tail = omittedCount+len(member.Tail), nil
		}
		view := state.View{Reader: member.State}
		header, err := readHeader(view, owner, member.ModifiedAt)
		if err != nil {
			return err
		}
		for _, namesDirectory := range namesDirectories { // a restore replays the name logs from StartedAt, so that must not postdate the names
			err := table.VisitStoppedReplicas(namesDirectory, func(path string, replica consensus.StoppedMember) error {
				header.limitStartTime(replica.ModifiedAt)
				return checkOwner(path, replica, owner)
			})
			if err != nil {
				return fmt.Errorf("--names-from %s: %w", namesDirectory, err)
			}
		}
		totals = Totals{KeyCount: len(header.Keys), UnlistedSite: header.UnlistedSite, ClusterVersion: header.ClusterVersion}
		meta, err := view.GetMeta()
		if err != nil {
			return err
		}
		totals.Omissions = listStateOmissions(meta, owner, directory.HasBootstrapFile(vfs.OS{}, dataDirectory))
		if member.UnreadTail != nil {
			totals.Omissions = append(totals.Omissions, fmt.Sprintf("it may lack committed entries: %v", member.UnreadTail))
		}
		return writeFile(output, header, func(writePage func(metadata.SyncRecords) error) error {
			totals.VolumeCount, err = copyScan(writePage, func(start metadata.ScanPosition) (metadata.SyncRecords, metadata.ScanPosition, error) {
				return view.ReadScanPage(start, diskPageBytes)
			})
			if err != nil {
				return err
			}
			// A delete in the tail may have been acknowledged, and may take effect if it was not. A volume there is
			// left to the stores' reports, because its ID may have been issued again.
			tombstones, omittedTailCount, err := applyCommands(member, member.Tail)
			if omittedCount += omittedTailCount; omittedCount > 0 {
				totals.Omissions = append(totals.Omissions, fmt.Sprintf("the last %d commands of the log cannot be applied, which loses nothing only if all members are stuck", omittedCount))
			}
			return errors.Join(err, writePage(metadata.SyncRecords{Tombstones: tombstones}))
		})
	})
	return totals, err
}

func checkOwner(path string, member consensus.StoppedMember, owner identity.Identity) error {
	if member.Owner != owner.String() {
		return fmt.Errorf("%s belongs to %s, expected %s", path, member.Owner, owner)
	}
	return nil
}

// listStateOmissions describes a state that is known to be outdated or to lack keys.
func listStateOmissions(meta state.Meta, owner identity.Identity, hasBootstrapFile bool) []string {
	switch {
	case meta.IsReplaced || meta.Deployments.GetCurrent(owner.Site).Generation > owner.Generation:
		return []string{"this member's directory has been replaced, and lacks the later records"}
	case !meta.IsImported():
		return []string{"this member's directory was rolled back, and has not imported the other site's records"}
	case len(meta.LostKeys) > 0 && directory.MayLackEarlierKeys(meta, hasBootstrapFile):
		return []string{lostKeysOmission}
	}
	return nil
}

// applyCommands returns the tombstones that the commands add. It stops at one that cannot be applied, after which
// nothing was acknowledged. That does not hold if only this member's database is corrupt, which is an error.
func applyCommands(member consensus.StoppedMember, commands [][]byte) (tombstones []metadata.TombstoneSet, omittedCount int, _ error) {
	for index, command := range commands {
		_, changes, err := replicated.ApplyCommand(member.State, command)
		if pebble.IsCorruptionError(err) {
			return nil, 0, fmt.Errorf("use another member: %w", err)
		} else if err != nil {
			return tombstones, len(commands) - index, nil
		}
		tombstones = append(tombstones, changes.Tombstones...)
	}
	return tombstones, 0, nil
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
	header.Cursors[owner.Site] = metadata.Cursor{Incarnation: meta.Incarnation, Version: meta.Version}
	header.Cursors[owner.Site.GetPeer()] = meta.GetPeerCursor()
	if meta.Time.Count.UnixMilli != 0 {
		header.limitStartTime(time.UnixMilli(meta.Time.Count.UnixMilli).Add(meta.Time.OpenGap))
	}
	nodes, err := view.ListNodes()
	for _, node := range nodes {
		if !node.Removed {
			header.addNodes(protocol.NodeStatus{Node: node.Node})
		}
	}
	return header, err
}
