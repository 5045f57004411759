package tableranges

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/protocol"
)

// hostClass ranks the processes that a range could use. A worse class fills only what the better ones cannot.
type hostClass int

const (
	usableServer hostClass = iota
	directoryMember
	drainingServer
	lostProcess
)

// host is a process as the placement sees it.
type host struct {
	server protocol.TableServer
	class  hostClass
	isLive bool
	// replicaCount and leaderCount include the planned ones. isReceiving is set during a move to the host.
	replicaCount, leaderCount int
	isReceiving               bool
	availableBytes            int64
}

// candidate is a host for one range.
type candidate struct {
	*host
	isMember bool
}

// maxSpareHosts bounds the hosts that are compared with a range's members.
const maxSpareHosts = 100

// selectSpareHosts returns the emptiest usable hosts of several racks.
func selectSpareHosts(hosts []*host) (spares []*host) {
	slices.SortFunc(hosts, func(left, right *host) int {
		return cmp.Or(cmp.Compare(left.class, right.class), compareFlags(left.isReceiving, right.isReceiving),
			cmp.Compare(left.replicaCount, right.replicaCount), cmp.Compare(left.server.Name, right.server.Name))
	})
	countsByRack := map[string]int{}
	for _, spare := range hosts {
		if rack := spare.server.Rack; spare.isLive && spare.class <= directoryMember && len(spares) < maxSpareHosts && (rack == "" || countsByRack[rack] < ReplicaCount) {
			spares = append(spares, spare)
			countsByRack[rack]++
		}
	}
	return spares
}

func compareFlags(left, right bool) int {
	if left == right {
		return 0
	} else if left {
		return 1
	}
	return -1
}

// selectHosts returns up to ReplicaCount of candidates, on distinct machines and racks if possible. If isBalancing, a member
// gives way to a host with two replicas fewer.
func selectHosts(candidates []candidate, isBalancing bool) (selected []candidate) {
	candidates = slices.Clone(candidates)
	getCost := func(option candidate) (cost [6]int) {
		const class, machine, rack, transfer, load, change = 0, 1, 2, 3, 4, 5
		cost[class], cost[load] = int(option.class), option.replicaCount
		for _, other := range selected {
			if option.server.Machine != "" && other.server.Machine == option.server.Machine {
				cost[machine]++
			}
			if option.server.Rack != "" && other.server.Rack == option.server.Rack {
				cost[rack]++
			}
		}
		switch {
		case option.isMember:
			cost[load]--
		case option.isReceiving:
			cost[transfer], cost[change] = 2, 1
		case isBalancing && option.class == usableServer:
			cost[change] = 1
		default:
			cost[transfer], cost[change] = 1, 1
		}
		return cost
	}
	for len(selected) < ReplicaCount && len(candidates) > 0 {
		bestIndex, bestCost := 0, getCost(candidates[0])
		for index, option := range candidates {
			if cost := getCost(option); slices.Compare(cost[:], bestCost[:]) < 0 {
				bestIndex, bestCost = index, cost
			}
		}
		selected, candidates = append(selected, candidates[bestIndex]), slices.Delete(candidates, bestIndex, bestIndex+1)
	}
	return selected
}
