package registerlayout

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

const (
	// minMemberCount is the number of a register's holders. Absent and draining nodes stay members to reach it.
	minMemberCount = 3
	// maxRegisterLifetime exceeds that of a signed path's register.
	maxRegisterLifetime = 10 * 24 * time.Hour
)

// Node is what the leader knows of a node.
type Node struct {
	cluster.Node
	// LogID is zero if the node has not reported to this leader.
	LogID, TransferredEpoch uint64
	// StartRevision is that of protocol.RegisterReport.
	StartRevision uint64
	// IsAbsent is set if the node has been unable to vote for long enough to be replaced.
	IsAbsent, IsDraining, IsRemoved bool
}

// hasRestarted reports whether member predates the node's process. Its log may then have missed values, or be an old
// copy, so it joins again and gets them by the transfer.
func (n Node) hasRestarted(member *metadata.RegisterMember) bool {
	return n.StartRevision != 0 && member.FirstEpoch <= n.StartRevision && !n.IsAbsent
}

// PlanLayout returns the layout that should follow current, or current if that is up to date. current is nil before the
// first. A member without an element in nodes stays as it is. Revisions follow nowUnixMilli, so that a directory that
// has lost its state reissues none.
func PlanLayout(current *metadata.RegisterLayout, nodes map[string]Node, nowUnixMilli uint64) *metadata.RegisterLayout {
	revision, names := max(current.GetRevision()+1, nowUnixMilli), slices.Sorted(maps.Keys(nodes))
	next := &metadata.RegisterLayout{Epochs: []uint64{0}}
	if current != nil {
		*next = *current
		next.Epochs, next.Members = slices.Clone(current.Epochs), slices.Clone(current.Members)
	} else {
		for _, name := range names {
			if !nodes[name].IsRemoved {
				next.Members = append(next.Members, newMember(nodes[name], 0))
			}
		}
	}
	needsEpoch := updateMembers(next, nodes, revision)
	isEligible, isMember, hasChanged := selectEligible(nodes), map[string]bool{}, current == nil || needsEpoch
	for index := range next.Members {
		member := &next.Members[index]
		if node, isKnown := nodes[member.Name]; member.EndEpoch != 0 {
			continue
		} else if member.IsLost || member.LogID == 0 || isKnown && (!isEligible(node) || node.hasRestarted(member) || node.Rack != member.Rack || node.Machine != member.Machine) {
			member.EndEpoch, hasChanged = revision, true
		} else {
			isMember[member.Name] = true
		}
	}
	for _, name := range names {
		if node := nodes[name]; !isMember[name] && node.LogID != 0 && !node.IsAbsent && isEligible(node) {
			next.Members, isMember[name], hasChanged = append(next.Members, newMember(node, revision)), true, true
		}
	}
	if hasChanged {
		next.Epochs = append(next.Epochs, revision)
	}
	retireEpochs(next, nodes, revision)
	if len(isMember) == 0 || reflect.DeepEqual(next, current) {
		return current
	}
	next.Revision = revision
	return next
}

// RecordSiteLoss marks the first layout of a directory that was rebuilt before rebuiltUnix, since no node has kept a log.
func RecordSiteLoss(first *metadata.RegisterLayout, rebuiltUnix int64) {
	unixMilli := uint64(time.Unix(rebuiltUnix, 0).UnixMilli())
	first.Members = append(first.Members, metadata.RegisterMember{FirstEpoch: unixMilli, EndEpoch: unixMilli, IsLost: true})
}

func newMember(node Node, firstEpoch uint64) metadata.RegisterMember {
	return metadata.RegisterMember{Name: node.Name, Machine: node.Machine, Rack: node.Rack, Endpoint: node.Endpoint, LogID: node.LogID, FirstEpoch: firstEpoch}
}

// updateMembers records what the nodes have reported.
func updateMembers(layout *metadata.RegisterLayout, nodes map[string]Node, revision uint64) (needsEpoch bool) {
	for index := range layout.Members {
		member := &layout.Members[index]
		node, isKnown := nodes[member.Name]
		if !isKnown || member.IsLost {
			continue
		}
		if member.Endpoint = node.Endpoint; member.LogID == 0 {
			member.LogID = node.LogID
		}
		if node.LogID == member.LogID {
			if node.hasRestarted(member) && member.UnverifiedEpoch == 0 {
				member.UnverifiedEpoch, needsEpoch = max(member.TransferredEpoch, member.FirstEpoch, 1), true
			}
			member.TransferredEpoch = max(member.TransferredEpoch, min(node.TransferredEpoch, layout.GetEpoch()))
		}
		hasOnlyExpiredValues := node.IsAbsent && member.EndEpoch != 0 && revision-member.EndEpoch > uint64(maxRegisterLifetime.Milliseconds())
		member.IsLost = node.IsRemoved || node.LogID != 0 && node.LogID != member.LogID || hasOnlyExpiredValues
		needsEpoch = needsEpoch || member.IsLost
	}
	return needsEpoch
}

// selectEligible returns the condition for being a member. Absent nodes stay while they are half of the site, because
// the others could not take over their registers.
func selectEligible(nodes map[string]Node) func(Node) bool {
	nodeCount, presentCount, preferredCount := 0, 0, 0
	for _, node := range nodes {
		if node.IsRemoved {
			continue
		}
		if nodeCount++; !node.IsAbsent && node.LogID != 0 {
			if presentCount++; !node.IsDraining {
				preferredCount++
			}
		}
	}
	keepsAbsent := presentCount < minMemberCount || 2*presentCount <= nodeCount
	// Any further draining members could be a register's majority, and then be removed together.
	draining := listDrainingNodes(nodes)
	retained := draining[:min(max(minMemberCount-preferredCount, 0), len(draining))]
	return func(node Node) bool {
		return !node.IsRemoved && (keepsAbsent || !node.IsAbsent) && (!node.IsDraining || slices.Contains(retained, node.Name))
	}
}

// listDrainingNodes returns their names in order, with the absent ones last.
func listDrainingNodes(nodes map[string]Node) []string {
	namesByAbsence := map[bool][]string{}
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		if node := nodes[name]; node.IsDraining && !node.IsRemoved {
			namesByAbsence[node.IsAbsent] = append(namesByAbsence[node.IsAbsent], name)
		}
	}
	return append(namesByAbsence[false], namesByAbsence[true]...)
}

// listMembers returns the members of epoch.
func listMembers(layout *metadata.RegisterLayout, epoch uint64) (members []*metadata.RegisterMember) {
	for index := range layout.Members {
		if member := &layout.Members[index]; member.IsInEpoch(epoch) {
			members = append(members, member)
		}
	}
	return members
}

// listRefillSources returns the names of the present nodes that have yet to transfer their values of epoch, if one of its
// members has rejoined. That member's log may be an old copy, so each of them may have the only copy of a value.
func listRefillSources(layout *metadata.RegisterLayout, nodes map[string]Node, epoch uint64) (names []string) {
	laterLogIDs, hasRejoined := map[string]uint64{}, false
	for _, member := range layout.Members {
		if member.FirstEpoch > epoch {
			laterLogIDs[member.Name] = member.LogID
		}
	}
	for _, member := range listMembers(layout, epoch) {
		hasRejoined = hasRejoined || member.LogID != 0 && laterLogIDs[member.Name] == member.LogID
		if node, isKnown := nodes[member.Name]; isKnown && !node.IsAbsent && !member.IsLost && member.TransferredEpoch <= epoch {
			names = append(names, member.Name)
		}
	}
	if !hasRejoined {
		return nil
	}
	return names
}

// findUnrefilledEpochs returns the time of the restart for each epoch with refill sources. It omits an epoch that a later one
// of the same logs implies, so that a crash loop beside an absent member does not grow the layout.
func findUnrefilledEpochs(layout *metadata.RegisterLayout) map[uint64]uint64 {
	type placedLog struct {
		id            uint64
		machine, rack string
	}
	restartUnixMilliByEpoch := map[uint64]uint64{}
	var laterEpochs []map[placedLog]bool
	for _, epoch := range slices.Backward(layout.Epochs) {
		members := listMembers(layout, epoch)
		_, restartUnixMilli := metadata.FindRefillSources(members, epoch)
		if restartUnixMilli == 0 {
			continue
		}
		isUnverified := map[placedLog]bool{}
		for _, member := range members {
			isUnverified[placedLog{member.LogID, member.Machine, member.Rack}] = member.IsUnverifiedIn(epoch)
		}
		if !slices.ContainsFunc(laterEpochs, func(later map[placedLog]bool) bool { return maps.Equal(later, isUnverified) }) {
			restartUnixMilliByEpoch[epoch], laterEpochs = restartUnixMilli, append(laterEpochs, isUnverified)
		}
	}
	return restartUnixMilliByEpoch
}

// retireEpochs drops the earlier epochs whose holders no register needs, and the members of only those. It keeps
// the record of a loss, or of a refill that awaits an absent member, for maxRegisterLifetime.
func retireEpochs(layout *metadata.RegisterLayout, nodes map[string]Node, nowUnixMilli uint64) {
	isRecent := func(lossUnixMilli uint64) bool {
		return lossUnixMilli != 0 && nowUnixMilli < lossUnixMilli+uint64(maxRegisterLifetime.Milliseconds())
	}
	currentEpoch, restartUnixMilliByEpoch := layout.GetEpoch(), findUnrefilledEpochs(layout)
	layout.Epochs = slices.DeleteFunc(layout.Epochs, func(epoch uint64) bool {
		members := listMembers(layout, epoch)
		pendingCount, lostCount := metadata.CountUntransferred(members, epoch)
		majority := min(len(members), minMemberCount)/2 + 1
		return epoch != currentEpoch && (pendingCount == 0 || pendingCount+lostCount < majority) &&
			!isRecent(metadata.GetLossUnixMilli(members, epoch, majority)) && !isRecent(restartUnixMilliByEpoch[epoch]) &&
			len(listRefillSources(layout, nodes, epoch)) == 0
	})
	layout.Members = slices.DeleteFunc(layout.Members, func(member metadata.RegisterMember) bool {
		if member.IsSiteLoss() {
			return !isRecent(member.EndEpoch)
		}
		return !slices.ContainsFunc(layout.Epochs, member.IsInEpoch)
	})
}
