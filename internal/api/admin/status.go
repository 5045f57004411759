package admin

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// Status is the state of both sites. Its JSON form is a public interface.
type Status struct {
	// Generations has those of sites a and b that the answering node accepts.
	Generations [2]cluster.SiteGeneration `json:"generations,omitzero"`
	Summary     Summary                   `json:"summary"`
	// ReportedBy is the node that answered.
	ReportedBy string `json:"reported_by"`
	// GatewayOutage says why a reporting gateway refuses uploads.
	GatewayOutage string `json:"gateway_outage,omitempty"`
	// GatewayLinkDown is set if the reason is that nothing in the other site answers it.
	GatewayLinkDown bool    `json:"gateway_link_down"`
	Sites           [2]Site `json:"sites"`
}

// Site is a site as its directory's leader sees it.
type Site struct {
	Name string `json:"name"`
	// Error says why no leader answered. If it is set, only Name and Directory are valid.
	Error     string    `json:"error,omitempty"`
	Directory Directory `json:"directory"`
	Link      Link      `json:"link"`
	// ClusterVersion is the progress of an upgrade.
	ClusterVersion protocol.SiteVersions `json:"cluster_version"`
	// UploadProblem says why the site cannot place its shards of a new volume.
	UploadProblem string `json:"upload_problem,omitempty"`
	// IsCutFromDirectory is set if too few machines for an upload send heartbeats, but enough answer the reporting node.
	IsCutFromDirectory bool `json:"cut_from_directory,omitempty"`
	// IsCutFromPeer is set if most of the site's nodes report that they reach no node of the other site.
	IsCutFromPeer bool `json:"cut_from_peer,omitempty"`
	// MassFailure is set while so many nodes are failing that their repair is paused.
	MassFailure bool    `json:"mass_failure"`
	Volumes     Volumes `json:"volumes"`
	Jobs        Jobs    `json:"jobs"`
	// Traffic has the sums of the gateways' rates, and the medians of their latencies.
	Traffic Traffic `json:"traffic"`
	Usage
	// UsedShare is protocol.SiteStatus.UsedShare.
	UsedShare *float64  `json:"used_share,omitempty"`
	Nodes     []Node    `json:"nodes"`
	Warnings  []Warning `json:"warnings,omitempty"`
	// Operations has the running and failed ones first, and otherwise the newest.
	Operations []OperationProgress `json:"operations"`
	// UnreadableVolumes has the first IDs, in order, of the volumes that Volumes.Unreadable counts.
	UnreadableVolumes []string `json:"unreadable_volumes,omitempty"`
	// UnregisteredNodes is protocol.SiteStatus.UnregisteredNodes.
	UnregisteredNodes []string `json:"unregistered_nodes,omitempty"`
	// RebuiltUnix is protocol.SiteStatus.RebuiltUnix.
	RebuiltUnix int64 `json:"rebuilt_unix,omitempty"`
	// Resync is protocol.SiteStatus.Resync.
	Resync *protocol.ResyncStatus `json:"resync,omitempty"`
}

// Warning is protocol.Warning.
type Warning struct {
	Node string `json:"node"`
	Path string `json:"disk,omitempty"`
	Text string `json:"text"`
}

// Directory is a site's Raft group.
type Directory struct {
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
	// LeaderAgeSeconds is the time since the leader took over, or zero if that is unknown.
	LeaderAgeSeconds float64 `json:"leader_age_seconds,omitempty"`
	// DisksUnconfirmed is true while the site needs the other site or "admin confirm-disks" to serve.
	DisksUnconfirmed bool `json:"disks_unconfirmed,omitempty"`
	// Imported is false until a new directory has the other site's state.
	Imported bool     `json:"imported"`
	Members  []Member `json:"members"`
	// Names is nil until the name table has started.
	Names *NameTable `json:"names,omitempty"`
}

// Member is a directory member. One that has never answered is named by its address.
type Member struct {
	Name    string        `json:"name"`
	Address string        `json:"address"`
	State   MemberState   `json:"state"`
	Version cluster.Build `json:"version,omitzero"`
}

// MemberState is a member's role in its Raft group.
type MemberState string

// The states of a member.
const (
	MemberLeader      MemberState = "leader"
	MemberFollower    MemberState = "follower"
	MemberLearner     MemberState = "learner"
	MemberStuck       MemberState = "stuck"
	MemberRecovering  MemberState = "recovering"
	MemberUnreachable MemberState = "unreachable"
)

// Link is the state of one directory's pushes to the other.
type Link struct {
	Up                 bool    `json:"up"`
	RoundTripSeconds   float64 `json:"round_trip_seconds"`
	SilenceSeconds     float64 `json:"silence_seconds"`
	UnconfirmedRecords uint64  `json:"unconfirmed_records"`
	Problem            string  `json:"problem,omitempty"`
}

// Volumes is protocol.VolumeCounts.
type Volumes struct {
	Unsealed       int64 `json:"unsealed"`
	Replicated     int64 `json:"replicated"`
	Striped        int64 `json:"striped"`
	Empty          int64 `json:"empty"`
	Wide           int64 `json:"wide"`
	Degraded       int64 `json:"degraded"`
	AtRisk         int64 `json:"at_risk"`
	Unreadable     int64 `json:"unreadable"`
	IsCounting     bool  `json:"surveying"`
	Incomplete     int64 `json:"incomplete"`
	Unconfirmed    int64 `json:"unconfirmed"`
	RackViolations int64 `json:"rack_violations"`
}

// Jobs is protocol.JobSummary.
type Jobs struct {
	Running         map[string]int `json:"running"`
	Backlog         map[string]int `json:"backlog"`
	WaitingForSpace map[string]int `json:"waiting_for_space"`
	IsYielding      bool           `json:"yielding"`
	Completed       int64          `json:"completed"`
	Failed          int64          `json:"failed"`
	LastFailure     string         `json:"last_failure,omitempty"`
	Oldest          []Job          `json:"oldest"`
}

// Job is a running job.
type Job struct {
	Purpose    string   `json:"purpose"`
	Volume     string   `json:"volume"`
	Targets    []string `json:"targets"`
	AgeSeconds float64  `json:"age_seconds"`
	DoneBytes  int64    `json:"done_bytes"`
	TotalBytes int64    `json:"total_bytes"`
}

// Traffic covers the interval before a gateway's latest heartbeat.
type Traffic struct {
	ReadsPerSecond   float64 `json:"reads_per_second"`
	UploadsPerSecond float64 `json:"uploads_per_second"`
	DeletesPerSecond float64 `json:"deletes_per_second"`
	ErrorsPerSecond  float64 `json:"errors_per_second"`
	ReadP99Seconds   float64 `json:"read_p99_seconds"`
	UploadP99Seconds float64 `json:"upload_p99_seconds"`
}

// Usage is protocol.Usage.
type Usage struct {
	ShardCount    int64 `json:"copy_count"`
	StoredBytes   int64 `json:"stored_bytes"`
	CapacityBytes int64 `json:"capacity_bytes"`
	FreeBytes     int64 `json:"free_bytes"`
}

// HealthStatus is the detector's judgement of a node or disk.
type HealthStatus struct {
	Health           string  `json:"health"`
	Evidence         string  `json:"evidence,omitempty"`
	HealthAgeSeconds float64 `json:"health_age_seconds"`
	RepairDue        bool    `json:"repair_due"`
	// RepairDelaySeconds is the time until repair starts, if the node or disk does not return.
	RepairDelaySeconds float64 `json:"repair_delay_seconds,omitempty"`
	// RepairDone is set if the repair is due and the directory records no more shards on the node or disk.
	RepairDone bool `json:"repair_done,omitempty"`
}

// IsHealthy reports whether the node or disk takes new volumes.
func (s HealthStatus) IsHealthy() bool { return s.Health == cluster.Healthy.String() }

// Node is a node and its latest heartbeat.
type Node struct {
	Name    string        `json:"name"`
	Machine string        `json:"machine"`
	Rack    string        `json:"rack,omitempty"`
	URL     string        `json:"url,omitempty"`
	Version cluster.Build `json:"version,omitzero"`
	HealthStatus
	Draining               bool    `json:"draining"`
	HasRegistersToTransfer bool    `json:"has_registers_to_transfer,omitempty"`
	HeartbeatAgeSeconds    float64 `json:"heartbeat_age_seconds"`
	Traffic                Traffic `json:"traffic"`
	Usage
	// Process changes with each restart. Reserved is set while the node is reserved for one.
	Process  string `json:"process"`
	Reserved bool   `json:"reserved"`
	// Disks omits the healthy ones in a Status.
	Disks []Disk `json:"disks,omitempty"`
}

// maxReportAge is the age from which a node's last heartbeat does not describe the present.
const maxReportAge = 3 * protocol.HeartbeatInterval

// isLost includes silent nodes that a mass failure keeps suspect.
func (n Node) isLost() bool {
	return n.Health == cluster.Down.String() || !n.IsHealthy() && n.HeartbeatAgeSeconds >= maxReportAge.Seconds()
}

// hasDiskFault reports whether disk is unhealthy for a reason other than the node's health.
func (n Node) hasDiskFault(disk Disk) bool {
	return !disk.IsHealthy() && (n.IsHealthy() || disk.Health == cluster.Down.String())
}

// Disk is a disk of a node. A missing one is no longer mounted, and is listed until its shards are repaired.
type Disk struct {
	ID   string `json:"id"`
	Path string `json:"path"`
	HealthStatus
	Usage
	IsFlash            bool    `json:"flash"`
	Missing            bool    `json:"missing"`
	Inventoried        bool    `json:"inventoried"`
	SyncLatencySeconds float64 `json:"sync_latency_seconds"`
	Draining           bool    `json:"draining"`
}

func convertSite(site protocol.SiteStatus) Site {
	link, jobs := site.Link, site.Jobs
	converted := Site{
		Directory: convertDirectory(site.Directory), UploadProblem: site.UploadProblem, MassFailure: site.MassFailure,
		Link: Link{
			Up: link.Up, RoundTripSeconds: link.RoundTrip.Seconds(), SilenceSeconds: link.Silence.Seconds(),
			UnconfirmedRecords: link.UnconfirmedCount, Problem: link.Problem,
		},
		Volumes: Volumes(site.Volumes), UsedShare: site.UsedShare,
		Jobs: Jobs{
			Running: jobs.RunningCounts, Backlog: jobs.BacklogCounts, WaitingForSpace: jobs.NoSpaceCounts, IsYielding: jobs.IsYielding, Oldest: []Job{},
			Completed: jobs.CompletedCount, Failed: jobs.FailedCount, LastFailure: jobs.LastFailure,
		},
		Nodes: []Node{}, ClusterVersion: site.Versions, Operations: convertOperations(site.Operations),
		UnregisteredNodes: site.UnregisteredNodes, RebuiltUnix: site.RebuiltUnix, Resync: site.Resync,
	}
	converted.Directory.LeaderAgeSeconds = site.LeaderAge.Seconds()
	for _, id := range site.UnreadableVolumes {
		converted.UnreadableVolumes = append(converted.UnreadableVolumes, id.String())
	}
	for _, job := range jobs.Running {
		converted.Jobs.Oldest = append(converted.Jobs.Oldest, Job{
			Purpose: job.Purpose, Volume: job.Volume.String(), Targets: job.Targets,
			AgeSeconds: job.Age.Seconds(), DoneBytes: job.DoneBytes, TotalBytes: job.TotalBytes,
		})
	}
	cutOffCount := 0
	for _, node := range site.Nodes {
		if converted.Nodes = append(converted.Nodes, convertNode(node)); node.IsCutOff {
			cutOffCount++
		}
	}
	converted.IsCutFromPeer = 2*cutOffCount > len(site.Nodes)
	for _, warning := range site.Warnings {
		converted.Warnings = append(converted.Warnings, Warning(warning))
	}
	converted.Traffic, converted.Usage = sumNodes(converted.Nodes)
	return converted
}

func convertDirectory(leader protocol.MemberStatus) Directory {
	directory := Directory{Leader: leader.Leader, Term: leader.Term, Imported: leader.Imported, DisksUnconfirmed: leader.AwaitsDiskConfirmation}
	directory.Names = convertNameTable(leader.Table)
	for _, member := range leader.Members {
		state := MemberFollower
		switch {
		case member.Name == leader.Leader:
			state = MemberLeader
		case member.Stuck:
			state = MemberStuck
		case !member.Live:
			state = MemberUnreachable
		case !member.Voter:
			state = MemberLearner
		}
		directory.Members = append(directory.Members, Member{Name: member.Name, Address: member.Address, State: state, Version: member.Build})
	}
	return directory
}

func convertNode(node protocol.NodeStatus) Node {
	converted := Node{
		Name: node.Node.Name, Machine: node.Node.Machine, Rack: node.Node.Rack, URL: node.Node.URL, HealthStatus: convertHealthStatus(node.HealthStatus, node.ShardCount),
		Process: node.Node.Process.String(), Reserved: node.Reserved,
		Draining: node.Draining, HeartbeatAgeSeconds: node.HeartbeatAge.Seconds(), Usage: Usage(node.Usage), Version: node.Build,
		HasRegistersToTransfer: node.HasRegistersToTransfer,
	}
	if report := node.Traffic; report.Interval > 0 && node.HeartbeatAge < maxReportAge {
		getRate := func(count uint32) float64 { return float64(count) * float64(time.Second) / float64(report.Interval) }
		converted.Traffic = Traffic{
			ReadsPerSecond: getRate(report.Reads), UploadsPerSecond: getRate(report.Uploads),
			DeletesPerSecond: getRate(report.Deletes), ErrorsPerSecond: getRate(report.Errors),
			ReadP99Seconds: report.ReadP99.Seconds(), UploadP99Seconds: report.UploadP99.Seconds(),
		}
	}
	for _, disk := range node.Disks {
		converted.Disks = append(converted.Disks, Disk{
			ID: disk.Disk.String(), Path: disk.Path, IsFlash: disk.IsFlash, HealthStatus: convertHealthStatus(disk.HealthStatus, disk.ShardCount), Usage: Usage(disk.Usage),
			Missing: disk.Missing, Draining: disk.Draining, Inventoried: disk.Inventoried, SyncLatencySeconds: disk.SyncLatency.Seconds(),
		})
	}
	return converted
}

func convertHealthStatus(healthStatus protocol.HealthStatus, shardCount int64) HealthStatus {
	return HealthStatus{
		Health: healthStatus.Health.String(), Evidence: healthStatus.Evidence, HealthAgeSeconds: healthStatus.HealthAge.Seconds(),
		RepairDue: healthStatus.RepairDue, RepairDelaySeconds: healthStatus.RepairDelay.Seconds(), RepairDone: healthStatus.RepairDue && shardCount == 0,
	}
}
