package state

import (
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// RegisterNode records a node's process, address and disks. It takes each disk from its previous owner, so the
// leader derives another ID for a disk whose ID another node has.
type RegisterNode struct {
	Node cluster.Node `cbor:"Node"`
	// Claims covers the disks whose IDs are derived.
	Claims []DiskClaim `cbor:"Claims,omitempty" since:"2"`
	// HasMoved is set if the address is new. The process may then be on another machine, so its disks replace none.
	HasMoved bool `cbor:"HasMoved,omitempty" since:"2"`
	// HasRefusedDisks is set if the node lists a path that it cannot use. A new disk then replaces none.
	HasRefusedDisks bool `cbor:"HasRefusedDisks,omitempty" since:"3"`
}

// DiskClaim is a disk's recorded ID, and the one in its identity file.
type DiskClaim struct {
	Disk      cluster.DiskID `cbor:"Disk"`
	ClaimedID cluster.DiskID `cbor:"ClaimedID"`
}

// IsContested reports whether the disk shares the ID in its identity file with another attached disk.
func (d Disk) IsContested() bool { return !d.Detached && (d.ClaimedID != 0 || len(d.Claims) > 0) }

func (c RegisterNode) getClaimedID(id cluster.DiskID) cluster.DiskID {
	for _, claim := range c.Claims {
		if claim.Disk == id {
			return claim.ClaimedID
		}
	}
	return 0
}

func (c RegisterNode) applyTo(t *transaction) error {
	node := t.getNode(c.Node.Name)
	if node == nil {
		node = &Node{}
	}
	// A known node that gains an unknown disk has had its missing ones wiped or replaced.
	hasNewDisk := node.Node.Name != "" && !c.HasMoved && !c.HasRefusedDisks &&
		slices.ContainsFunc(c.Node.Disks, func(id cluster.DiskID) bool { return t.getDisk(id) == nil && c.getClaimedID(id) == 0 })
	if hasNewDisk {
		t.abandonDetachedDisks(c.Node.Name)
	}
	for _, id := range node.Node.Disks {
		if !slices.Contains(c.Node.Disks, id) {
			// A derived ID ends when its disk takes over the ID that it claimed.
			t.detachDisk(id, hasNewDisk || slices.Contains(c.Node.Disks, t.editDisk(id).ClaimedID))
		}
	}
	for _, id := range c.Node.Disks {
		t.attachDisk(id, c.Node.Name, c.getClaimedID(id))
	}
	if node.Node.Process != c.Node.Process {
		node.PreviousProcess, node.ReservedUntilUnix = node.Node.Process, 0
	}
	if node.Removed {
		node.Removed, node.Health = false, cluster.Healthy
	}
	t.publishNodeDisks(c.Node)
	previous := node.Node
	node.Node = c.Node
	node.ImpairedDisks = t.listImpairedDisks(node)
	t.putNode(node)
	t.recheckMovedDisks(previous, c.Node)
	return nil
}

func (t *transaction) detachDisk(id cluster.DiskID, isAbandoned bool) {
	disk := t.editDisk(id)
	disk.Detached, disk.Abandoned, disk.InventoryProcess = true, isAbandoned, 0
	t.withdrawClaim(disk)
}

func (t *transaction) withdrawClaim(disk *Disk) {
	if disk.ClaimedID != 0 {
		claimed := t.editDisk(disk.ClaimedID)
		claimed.Claims = slices.DeleteFunc(claimed.Claims, func(claim cluster.DiskID) bool { return claim == disk.ID })
	}
}

// abandonDetachedDisks covers the disks that a node lost in earlier commands.
func (t *transaction) abandonDetachedDisks(name string) {
	disks, err := t.view.ListDisks()
	t.recordError(err)
	for _, disk := range disks {
		if disk.Node == name && disk.Detached && !disk.Abandoned {
			t.detachDisk(disk.ID, true)
		}
	}
}

func (t *transaction) attachDisk(id cluster.DiskID, name string, claimedID cluster.DiskID) {
	disk := t.editDisk(id)
	if !disk.Detached && disk.Node != name {
		if owner := t.getNode(disk.Node); owner != nil {
			owner.Node.Disks = slices.DeleteFunc(owner.Node.Disks, func(owned cluster.DiskID) bool { return owned == id })
			t.putNode(owner)
		}
		disk.InventoryProcess = 0
	}
	t.withdrawClaim(disk)
	disk.Node, disk.Detached, disk.Abandoned, disk.ClaimedID = name, false, false, claimedID
	if claimedID != 0 {
		claimed := t.editDisk(claimedID)
		claimed.Claims = append(claimed.Claims, id)
	}
}

// SetHealth records the detector's health statuses.
type SetHealth struct {
	Nodes map[string]cluster.Health         `cbor:"Nodes"`
	Disks map[cluster.DiskID]cluster.Health `cbor:"Disks"`
}

func (c SetHealth) applyTo(t *transaction) error {
	for _, name := range slices.Sorted(maps.Keys(c.Nodes)) {
		if node := t.getNode(name); node != nil && node.Health != c.Nodes[name] {
			node.Health = c.Nodes[name]
			t.putNode(node)
		}
	}
	owners := map[string]bool{}
	for id, health := range c.Disks {
		if t.getDisk(id) != nil {
			t.editDisk(id).Health = health
			owners[t.getDisk(id).Node] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(owners)) {
		if node := t.getNode(name); node != nil && !slices.Equal(node.ImpairedDisks, t.listImpairedDisks(node)) {
			node.ImpairedDisks = t.listImpairedDisks(node)
			t.putNode(node)
		}
	}
	return nil
}

func (t *transaction) listImpairedDisks(node *Node) (impaired []cluster.DiskID) {
	if t.meta.ClusterVersion < cluster.Version2 {
		return nil
	}
	for _, id := range node.Node.Disks {
		if disk := t.getDisk(id); disk != nil && (disk.Health == cluster.Suspect || disk.Health == cluster.Down) {
			impaired = append(impaired, id)
		}
	}
	return impaired
}

// SetDraining starts or stops moving a node's shards away.
type SetDraining struct {
	Node         string  `cbor:"Node"`
	Draining     bool    `cbor:"Draining"`
	IsForced     bool    `cbor:"IsForced,omitempty" since:"4"`
	BaseRevision *uint64 `cbor:"BaseRevision,omitempty" since:"5"`
}

func (c SetDraining) applyTo(t *transaction) error {
	node, err := t.requireNode(c.Node)
	if err != nil {
		return err
	}
	isEqual := node.Draining == c.Draining && node.IsDrainForced == (c.Draining && c.IsForced)
	if err = t.reviseSetting(&node.DrainRevision, c.BaseRevision, isEqual, "the drain of node "+c.Node); err != nil {
		return err
	}
	node.Draining, node.IsDrainForced = c.Draining, c.Draining && c.IsForced
	t.putNode(node)
	return nil
}

// RemoveNode removes a node that is drained or dead. Its remaining shards are rebuilt elsewhere without delay.
type RemoveNode struct {
	Node string `cbor:"Node"`
	// IsSilent substitutes for the health Down, which the detector does not assign during a mass failure.
	IsSilent bool `cbor:"IsSilent"`
}

func (c RemoveNode) applyTo(t *transaction) error {
	if node := t.getNode(c.Node); node != nil && node.Removed {
		return nil
	} else if node == nil && t.settleSkippedStore(c.Node) {
		t.putNode(&Node{NodeRecord: metadata.NodeRecord{Node: cluster.Node{Name: c.Node}, Removed: true}})
		return nil
	}
	node, err := t.requireNode(c.Node)
	if err != nil {
		return err
	}
	var shardCount int64
	for _, id := range node.Node.Disks {
		if disk := t.getDisk(id); disk != nil {
			shardCount += disk.ShardCount
		}
	}
	if shardCount > 0 && node.Health != cluster.Down && !c.IsSilent {
		return newConflict("node %q is %s and holds %d copies: drain it first", c.Node, node.Health, shardCount)
	}
	t.abandonDetachedDisks(c.Node)
	for _, id := range node.Node.Disks {
		t.detachDisk(id, true)
	}
	t.settleSkippedStore(c.Node)
	node.Removed, node.Draining, node.IsDrainForced, node.Node.Disks = true, false, false, nil
	t.putNode(node)
	return nil
}

func (t *transaction) requireNode(name string) (*Node, error) {
	if node := t.getNode(name); node != nil && !node.Removed {
		return node, nil
	}
	return nil, errcode.Errorf(errcode.Invalid, "site %s has no node %q", t.meta.Incarnation.GetSite(), name)
}
