package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// statusTimeout is how long an unreachable site delays a status. It exceeds the time that a gateway needs to detect
// a link failure, and that the directory client needs to skip two stalled members.
const statusTimeout = 2 * time.Second

func (s *server) serveStatus(r *http.Request) (any, error) {
	checkLink := func() error { return nil }
	if s.CheckLink != nil {
		checkLink = s.CheckLink
	}
	_ = checkLink() // an idle gateway has no health status until it has probed
	status := Status{ReportedBy: s.NodeName, Generations: s.getGenerations()}
	var calls sync.WaitGroup
	for index := range status.Sites {
		site := cluster.Site(index)
		calls.Go(func() {
			status.Sites[site] = collectSite(r.Context(), s.getDirectory(site))
			status.Sites[site].Name = site.String()
		})
	}
	calls.Wait()
	if outage := checkLink(); outage != nil {
		status.GatewayOutage, status.GatewayLinkDown = outage.Error(), errcode.GetCode(outage) == errcode.LinkDown
	}
	status.Summary = summarizeStatus(status)
	return status, nil
}

// collectSite asks the leader. If that is slow it asks each member too, which explains a lost quorum.
func collectSite(ctx context.Context, directory *rpc.DirectoryClient) Site {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	polled := make(chan []Member, 1)
	poll := time.AfterFunc(statusTimeout/2, func() { polled <- pollMembers(ctx, directory) })
	site, err := rpc.CallDirectory(ctx, directory, protocol.GetSiteStatus, protocol.SiteStatusRequest{OmitHealthyDisks: true})
	if err == nil {
		poll.Stop()
		converted := convertSite(site)
		converted.IsCutFromDirectory = describeMachineShortage(converted) != "" && hasEnoughRunningMachines(ctx, directory.Client, site.Nodes)
		return converted
	}
	members := <-polled
	problem := "no directory member answers"
	if count := countReachable(members); count > 0 {
		problem = fmt.Sprintf("the directory has no working leader; %d of %d members answer", count, len(members))
	}
	return Site{Error: problem, Directory: Directory{Members: members}}
}

func pollMembers(ctx context.Context, directory *rpc.DirectoryClient) []Member {
	endpoints := directory.ListMembers()
	members := make([]Member, len(endpoints))
	reports := make([]protocol.MemberStatus, len(members))
	var calls sync.WaitGroup
	for index, endpoint := range endpoints {
		members[index] = Member{Name: endpoint.Address, Address: endpoint.Address, State: MemberUnreachable}
		calls.Go(func() {
			report, err := rpc.Call(ctx, directory.Client, endpoint, protocol.GetMemberStatus, protocol.Empty{})
			if err != nil {
				return
			}
			reports[index], members[index].Name, members[index].State = report, report.Name, MemberFollower
			switch {
			case report.IsStalled: // as the leader would report it
				members[index].State = MemberUnreachable
			case report.Recovering:
				members[index].State = MemberRecovering
			case report.StuckIndex != 0:
				members[index].State = MemberStuck
			}
		})
	}
	calls.Wait()
	for _, report := range reports {
		for _, known := range report.Members {
			if index := slices.IndexFunc(members, func(member Member) bool { return member.Address == known.Address }); index >= 0 {
				members[index].Name = known.Name
			}
		}
	}
	return members
}

func countReachable(members []Member) (count int) {
	for _, member := range members {
		if member.State != MemberUnreachable {
			count++
		}
	}
	return count
}

func sumNodes(nodes []Node) (traffic Traffic, usage Usage) {
	var readLatencies, uploadLatencies []float64
	for _, node := range nodes {
		usage.ShardCount += node.ShardCount
		usage.StoredBytes += node.StoredBytes
		if !node.isLost() {
			usage.CapacityBytes += node.CapacityBytes
			usage.FreeBytes += node.FreeBytes
			for _, disk := range node.Disks {
				if node.hasDiskFault(disk) && disk.Health != cluster.Probation.String() {
					usage.CapacityBytes -= disk.CapacityBytes
					usage.FreeBytes -= disk.FreeBytes
				}
			}
		}
		traffic.ReadsPerSecond += node.Traffic.ReadsPerSecond
		traffic.UploadsPerSecond += node.Traffic.UploadsPerSecond
		traffic.DeletesPerSecond += node.Traffic.DeletesPerSecond
		traffic.ErrorsPerSecond += node.Traffic.ErrorsPerSecond
		readLatencies, uploadLatencies = append(readLatencies, node.Traffic.ReadP99Seconds), append(uploadLatencies, node.Traffic.UploadP99Seconds)
	}
	traffic.ReadP99Seconds, traffic.UploadP99Seconds = getNonzeroMedian(readLatencies), getNonzeroMedian(uploadLatencies)
	return traffic, usage
}

func getNonzeroMedian(values []float64) float64 {
	values = slices.DeleteFunc(values, func(value float64) bool { return value == 0 })
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}
