package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// Summary answers an operator's first questions. The command and the page both show it as it is.
type Summary struct {
	// Uploads is "accepted", "limited" (to the volumes that are already open) or "refused".
	Uploads Finding `json:"uploads"`
	// Data is "safe", "unconfirmed", "degraded", "at risk", "incomplete", "unreadable" or "unknown".
	Data Finding `json:"data"`
	// Link is "up", "down" or "unknown".
	Link Finding `json:"link"`
	// Processes is "healthy", "unhealthy" or "unknown" (behind a cut).
	Processes Finding `json:"processes"`
	// Unhealthy lists the nodes, disks and directory members that are not healthy, worst first.
	Unhealthy []UnhealthyPart `json:"unhealthy"`
	// DeadRacks lists the racks of several nodes of which none is healthy. In a mass failure they stay suspect.
	DeadRacks []UnhealthyPart `json:"dead_racks"`
	// Warnings lists conditions that need an operator, although their nodes and disks stay in use.
	Warnings []UnhealthyPart `json:"warnings"`
}

// Severity is how urgently a finding needs an operator.
type Severity string

// The severities.
const (
	SeverityOK       Severity = "ok"
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
)

// Finding is the answer to one question.
type Finding struct {
	State    string   `json:"state"`
	Severity Severity `json:"severity"`
	Detail   string   `json:"detail"`
}

// UnhealthyPart is a node, one of its disks (if Disk is set), or a directory member.
type UnhealthyPart struct {
	Site string `json:"site"`
	Name string `json:"name"`
	Disk string `json:"disk,omitempty"`
	HealthStatus
}

func summarizeStatus(status Status) Summary {
	summary := Summary{Uploads: evaluateUploads(status), Data: evaluateData(status.Sites), Link: evaluateLink(status), Unhealthy: listUnhealthyParts(status)}
	summary.DeadRacks, summary.Warnings = listDeadRacks(status.Sites), listWarnings(status.Sites)
	summary.Processes = evaluateProcesses(status, summary)
	return summary
}

// joinProblems lists the nonempty results of describe, each with its site.
func joinProblems(sites [2]Site, describe func(Site) string) string {
	var problems []string
	for _, site := range sites {
		if problem := describe(site); problem != "" {
			problems = append(problems, fmt.Sprintf("site %s: %s", site.Name, problem))
		}
	}
	return strings.Join(problems, "; ")
}

func getSiteError(site Site) string { return site.Error }

// isLinkCut tells a cut between the sites from one that affects only a reporting gateway.
func (s Status) isLinkCut() bool {
	return s.GatewayLinkDown && !s.Sites[0].Link.Up && !s.Sites[1].Link.Up
}

// isBehindCut is true for a site that may well be healthy, although nothing in it answers.
func (s Status) isBehindCut(site Site) bool {
	return s.isLinkCut() && site.Error != "" && countReachable(site.Directory.Members) == 0
}

// describeUnconfirmedDisks returns "" unless a site awaits "admin confirm-disks".
func describeUnconfirmedDisks(sites [2]Site) string {
	var descriptions []string
	for index, site := range sites {
		if site.Directory.DisksUnconfirmed {
			descriptions = append(descriptions, protocol.DescribeUnconfirmedDisks(cluster.Site(index)))
		}
	}
	return strings.Join(descriptions, "; ")
}

func evaluateUploads(status Status) Finding {
	if describeUnconfirmedDisks(status.Sites) != "" {
		return Finding{"refused", SeverityCritical, "the directories cannot reach each other; deletes are refused too"}
	}
	if status.isLinkCut() {
		return Finding{"refused", SeverityCritical, "the sites cannot reach each other; deletes are refused too, and reads go on"}
	}
	if status.GatewayOutage != "" {
		return Finding{"refused", SeverityCritical, "by the gateway that answered: " + status.GatewayOutage}
	}
	// A site without a leader is also the cause of the other site's problem.
	problem := cmp.Or(joinProblems(status.Sites, getSiteError), joinProblems(status.Sites, func(site Site) string { return site.UploadProblem }))
	cut := joinProblems(status.Sites, describeCutFromPeer)
	switch shortage := joinProblems(status.Sites, describeMachineShortage); {
	case problem == "" && cut != "": // a site without a leader or without nodes fails the probes too
		return Finding{"refused", SeverityCritical, cut}
	case problem == "":
		return Finding{"accepted", SeverityOK, "in both sites"}
	case shortage != "":
		return Finding{"refused", SeverityCritical, shortage}
	case strings.Contains(problem, protocol.IsolatedStoresProblem):
		return Finding{"refused", SeverityCritical, problem}
	case slices.ContainsFunc(status.Sites[:], Site.lacksOpenVolumes):
		return Finding{"refused", SeverityCritical, "no volume is open, and none can be opened: " + problem}
	}
	return Finding{"limited", SeverityCritical, "to gateways that have an open volume; no new volumes can be opened: " + problem}
}

func describeCutFromPeer(site Site) string {
	if site.IsCutFromPeer {
		return "most of its nodes reach no node of the other site, and refuse deletes too"
	}
	return ""
}

// lacksOpenVolumes speaks for both sites, because each directory records every open volume.
func (s Site) lacksOpenVolumes() bool {
	return s.Error == "" && s.Directory.Imported && s.Volumes.Unsealed == 0
}

// describeMachineShortage is nonempty if too few machines respond for an append to any volume.
func describeMachineShortage(site Site) string {
	machines := map[string]bool{}
	for _, node := range site.Nodes {
		if !node.isLost() {
			machines[node.Machine] = true
		}
	}
	if site.IsCutFromDirectory || len(machines) >= cluster.ReplicasPerSite || !slices.ContainsFunc(site.Nodes, Node.isLost) {
		return ""
	}
	return fmt.Sprintf("%s responding, and an upload needs %d", english.Plural(len(machines), "machine", ""), cluster.ReplicasPerSite)
}

// describeUnreadableInBoth returns "" or a prefix for the counts of each site.
func describeUnreadableInBoth(sites [2]Site) string {
	sharedCount := 0
	for _, id := range sites[0].UnreadableVolumes {
		if _, isShared := slices.BinarySearch(sites[1].UnreadableVolumes, id); isShared {
			sharedCount++
		}
	}
	isTruncated := slices.ContainsFunc(sites[:], func(site Site) bool { return int64(len(site.UnreadableVolumes)) < site.Volumes.Unreadable })
	description := english.Plural(sharedCount, "volume", "") + " unreadable in both sites; "
	switch {
	case sharedCount > 0 && isTruncated:
		return "at least " + description
	case sharedCount > 0:
		return description
	case isTruncated && sites[0].Volumes.Unreadable > 0 && sites[1].Volumes.Unreadable > 0:
		return "some volumes may be unreadable in both sites; "
	}
	return ""
}

func evaluateData(sites [2]Site) Finding {
	if description := describeUnconfirmedDisks(sites); description != "" {
		return Finding{"unreadable", SeverityCritical, description}
	}
	for index, site := range sites {
		if site.IsCutFromDirectory { // its audit counts the shards of running nodes as missing
			sites[index].Volumes, sites[index].UnreadableVolumes = Volumes{}, nil
		}
	}
	describeCount := func(getCount func(Volumes) int64, condition string) string {
		return joinProblems(sites, func(site Site) string {
			if count := getCount(site.Volumes); count > 0 {
				return english.Plural(int(count), "volume", "") + " " + condition
			}
			return ""
		})
	}
	unknown := joinProblems(sites, func(site Site) string {
		switch {
		case site.Error != "":
			return "its copies cannot be counted"
		case !site.Directory.Imported:
			return "importing the other site's state"
		case site.IsCutFromDirectory:
			return "its nodes run, but their heartbeats do not reach its directory"
		case site.Volumes.IsCounting:
			return "still counting copies"
		}
		return ""
	})
	findings := slices.DeleteFunc([]Finding{
		{"unreadable", SeverityCritical, describeUnreadableInBoth(sites) + describeCount(func(v Volumes) int64 { return v.Unreadable }, "with too few copies to read there")},
		{"incomplete", SeverityCritical, describeCount(func(v Volumes) int64 { return v.Incomplete }, "with missing needles")},
		{"at risk", SeverityCritical, describeCount(func(v Volumes) int64 { return v.AtRisk }, "with no spare copy there")},
		{"degraded", SeverityWarning, describeCount(func(v Volumes) int64 { return v.Degraded }, "short of a fragment")},
		{"unconfirmed", SeverityWarning, describeCount(func(v Volumes) int64 { return v.Unconfirmed }, "sealed without an answer from each write replica")},
		{"misplaced", SeverityWarning, describeCount(func(v Volumes) int64 { return v.RackViolations }, "with too many copies in one rack")},
		{"unknown", SeverityWarning, unknown},
	}, func(finding Finding) bool { return finding.Detail == "" })
	if len(findings) == 0 {
		return Finding{"safe", SeverityOK, "every volume has all its copies in both sites"}
	}
	worst := findings[0]
	for _, other := range findings[1:] {
		worst.Detail += "; " + other.Detail
	}
	return worst
}

// leaderConnectSeconds is how long after an election a lack of confirmations says nothing about the link.
const leaderConnectSeconds = 5

func evaluateLink(status Status) Finding {
	silence := joinProblems(status.Sites, func(site Site) string {
		if site.Error != "" || site.Link.Up {
			return ""
		}
		return fmt.Sprintf("no confirmation for %s, %d records wait", FormatSeconds(site.Link.SilenceSeconds), site.Link.UnconfirmedRecords)
	})
	siteErrors := joinProblems(status.Sites, func(site Site) string {
		if age := site.Directory.LeaderAgeSeconds; silence != "" && age > 0 && age < leaderConnectSeconds {
			return "its new leader is connecting"
		}
		return site.Error
	})
	switch {
	case status.isLinkCut() || silence != "" && siteErrors == "":
		return Finding{"down", SeverityCritical, cmp.Or(silence, "the gateway's probes get no answer")}
	case siteErrors != "":
		return Finding{"unknown", SeverityWarning, siteErrors}
	}
	return Finding{"up", SeverityOK, "round trip " + FormatSeconds(min(status.Sites[0].Link.RoundTripSeconds, status.Sites[1].Link.RoundTripSeconds))}
}

func listUnhealthyParts(status Status) []UnhealthyPart {
	parts := []UnhealthyPart{}
	for _, site := range status.Sites {
		if status.isBehindCut(site) {
			continue
		}
		for _, member := range site.Directory.Members {
			if member.State != MemberLeader && member.State != MemberFollower {
				parts = append(parts, UnhealthyPart{Site: site.Name, Name: member.Name, HealthStatus: HealthStatus{Health: string(member.State), Evidence: "directory member at " + member.Address}})
			}
		}
		for _, node := range site.Nodes {
			if !node.IsHealthy() {
				parts = append(parts, UnhealthyPart{Site: site.Name, Name: node.Name, HealthStatus: node.HealthStatus})
			}
			for _, disk := range node.Disks {
				if node.hasDiskFault(disk) {
					parts = append(parts, UnhealthyPart{Site: site.Name, Name: node.Name, Disk: cmp.Or(disk.Path, disk.ID), HealthStatus: disk.HealthStatus})
				}
			}
		}
	}
	worstFirst := []string{string(MemberStuck), string(MemberUnreachable), cluster.Down.String(), cluster.Suspect.String(), string(MemberRecovering), string(MemberLearner), cluster.Probation.String()}
	slices.SortStableFunc(parts, func(left, right UnhealthyPart) int {
		return cmp.Compare(slices.Index(worstFirst, left.Health), slices.Index(worstFirst, right.Health))
	})
	return parts
}

func listDeadRacks(sites [2]Site) []UnhealthyPart {
	parts := []UnhealthyPart{}
	for _, site := range sites {
		racks := map[string][]HealthStatus{}
		for _, node := range site.Nodes {
			racks[node.Rack] = append(racks[node.Rack], node.HealthStatus)
		}
		for _, rack := range slices.Sorted(maps.Keys(racks)) {
			healthStatuses := racks[rack]
			if rack != "" && len(healthStatuses) > 1 && !slices.ContainsFunc(healthStatuses, HealthStatus.IsHealthy) {
				earliest := slices.MinFunc(healthStatuses, func(left, right HealthStatus) int {
					return cmp.Or(cmp.Compare(left.Health, right.Health), cmp.Compare(left.RepairDelaySeconds, right.RepairDelaySeconds)) // "down" before "suspect"
				})
				earliest.RepairDone = !slices.ContainsFunc(healthStatuses, func(node HealthStatus) bool { return !node.RepairDone })
				earliest.Evidence = fmt.Sprintf("all %d nodes are unhealthy", len(healthStatuses))
				parts = append(parts, UnhealthyPart{Site: site.Name, Name: "rack " + rack, HealthStatus: earliest})
			}
		}
	}
	return parts
}

func listWarnings(sites [2]Site) []UnhealthyPart {
	parts := []UnhealthyPart{}
	for _, site := range sites {
		for _, warning := range site.Warnings {
			parts = append(parts, UnhealthyPart{Site: site.Name, Name: warning.Node, Disk: warning.Path, HealthStatus: HealthStatus{Health: "warning", Evidence: warning.Text}})
		}
	}
	slices.SortStableFunc(parts, func(left, right UnhealthyPart) int {
		return cmp.Or(cmp.Compare(left.Site, right.Site), cmp.Compare(left.formatName(), right.formatName()))
	})
	return parts
}

func evaluateProcesses(status Status, summary Summary) Finding {
	sites, unhealthy := status.Sites, summary.Unhealthy
	var cutNotice string
	if index := slices.IndexFunc(sites[:], status.isBehindCut); index >= 0 && sites[1-index].Error == "" {
		cutNotice = fmt.Sprintf("site %s cannot be reached from here", sites[index].Name)
		if len(unhealthy) == 0 {
			return Finding{"unknown", SeverityWarning, fmt.Sprintf("%s; site %s is healthy", cutNotice, sites[1-index].Name)}
		}
		cutNotice, sites[index].Error = "; "+cutNotice, ""
	}
	massFailure := joinProblems(sites, func(site Site) string {
		if site.MassFailure {
			return "mass failure, so repair is paused"
		}
		return ""
	})
	var racks strings.Builder
	for _, rack := range summary.DeadRacks {
		fmt.Fprintf(&racks, "; %s of site %s is %s, and its repair %s", rack.Name, rack.Site, rack.Health, cmp.Or(rack.describeRepair(), "is not scheduled"))
	}
	if problem := cmp.Or(joinProblems(sites, getSiteError), massFailure); problem != "" {
		return Finding{"unhealthy", SeverityCritical, problem + racks.String() + cutNotice}
	}
	if len(unhealthy) > 0 {
		return Finding{"unhealthy", SeverityWarning, describeUnhealthyParts(unhealthy) + racks.String() + cutNotice}
	}
	return Finding{"healthy", SeverityOK, fmt.Sprintf("%d nodes and %d directory members",
		len(sites[0].Nodes)+len(sites[1].Nodes), len(sites[0].Directory.Members)+len(sites[1].Directory.Members))}
}

func describeUnhealthyParts(unhealthy []UnhealthyPart) string {
	if len(unhealthy) == 1 {
		return fmt.Sprintf("%s is %s", unhealthy[0].formatName(), unhealthy[0].Health)
	}
	counts := map[string]int{}
	for _, part := range unhealthy {
		counts[part.Health]++
	}
	return formatCounts(counts)
}

func (p UnhealthyPart) formatName() string { return strings.TrimSpace(p.Name + " " + p.Disk) }
