package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// The text of a status fits one screen, however large the cluster is.
const (
	maxPrintedUnhealthyParts = 11
	maxPrintedJobs           = 3
	maxPrintedOperations     = 3
)

// WriteText prints the status for a terminal.
func (s Status) WriteText(output io.Writer) error {
	table := NewTable(output)
	for _, row := range []struct {
		label   string
		finding Finding
	}{{"Uploads", s.Summary.Uploads}, {"Data", s.Summary.Data}, {"Link", s.Summary.Link}, {"Processes", s.Summary.Processes}} {
		state := row.finding.State
		if row.finding.Severity != SeverityOK {
			state = strings.ToUpper(state)
		}
		table.AddRow(row.label, state, row.finding.Detail)
	}
	table.AddRow()
	table.AddRow("", "site a", "site b")
	table.AddRow("directory", describeDirectory(s.Sites[0].Directory), describeDirectory(s.Sites[1].Directory))
	addNameTables(table, s.Sites[0].Directory.Names, s.Sites[1].Directory.Names)
	addTableRanges(table, s.Sites[0].Directory.Names, s.Sites[1].Directory.Names)
	for _, row := range siteRows {
		cells := []string{row.label, "?", "?"}
		for index, site := range s.Sites {
			if site.Error == "" {
				cells[1+index] = row.describe(site)
			}
		}
		table.AddRow(cells...)
	}
	addResyncs(table, s.Sites)
	addUpgradeBlockers(table, s.Sites)
	addUnhealthyParts(table, slices.Concat(s.Summary.Unhealthy, s.Summary.Warnings))
	addOperations(table, s.Sites)
	addJobs(table, s.Sites)
	return table.Flush()
}

var siteRows = []struct {
	label    string
	describe func(Site) string
}{
	{"nodes", func(s Site) string {
		counts := map[string]int{}
		for _, node := range s.Nodes {
			counts[node.Health]++
			if node.Reserved {
				counts["reserved"]++
			}
			if node.Draining {
				counts["draining"]++
			}
		}
		return formatCounts(counts)
	}},
	{"version", describeVersions},
	{"space", describeSpace},
	{"volumes", func(s Site) string {
		text := fmt.Sprintf("%d open, %d replicated, %d striped", s.Volumes.Unsealed, s.Volumes.Replicated, s.Volumes.Striped)
		if s.Volumes.Wide > 0 {
			text += fmt.Sprintf(" (%d wide)", s.Volumes.Wide)
		}
		return text
	}},
	{"reads", func(s Site) string { return formatTraffic(s.Traffic.ReadsPerSecond, s.Traffic.ReadP99Seconds) }},
	{"uploads", func(s Site) string { return formatTraffic(s.Traffic.UploadsPerSecond, s.Traffic.UploadP99Seconds) }},
	{"errors", func(s Site) string { return formatTraffic(s.Traffic.ErrorsPerSecond, 0) }},
	{"jobs", func(s Site) string { return formatCounts(s.Jobs.Running) }},
	{"backlog", describeBacklog},
	{"needs space", func(s Site) string { return formatCounts(s.Jobs.WaitingForSpace) }},
}

func describeBacklog(site Site) string {
	if site.Jobs.IsYielding {
		return formatCounts(site.Jobs.Backlog) + " (yielding to the peak)"
	}
	return formatCounts(site.Jobs.Backlog)
}

func describeSpace(site Site) string {
	text := FormatBytes(site.StoredBytes) + " sealed, " + FormatBytes(site.FreeBytes) + " free"
	if site.UsedShare == nil {
		return text
	}
	return fmt.Sprintf("%.0f%% full, %s", 100**site.UsedShare, text)
}

func describeDirectory(directory Directory) string {
	leader := "no leader"
	if directory.Leader != "" {
		leader = "leader " + directory.Leader
	}
	return fmt.Sprintf("%d of %d up, %s", countReachable(directory.Members), len(directory.Members), leader)
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

func formatTraffic(perSecond, p99Seconds float64) string {
	text := humanize.Comma(int64(perSecond+0.5)) + "/s"
	if p99Seconds > 0 {
		text += ", p99 " + FormatSeconds(p99Seconds)
	}
	return text
}

func addUnhealthyParts(table Table, parts []UnhealthyPart) {
	if len(parts) == 0 {
		return
	}
	table.AddRow()
	table.AddRow("SITE", "UNHEALTHY", "STATE", "FOR", "REPAIR", "EVIDENCE")
	for _, part := range parts[:min(len(parts), maxPrintedUnhealthyParts)] {
		table.AddRow(part.Site, part.formatName(), part.Health, part.formatAge(), cmp.Or(part.describeRepair(), "-"), part.Evidence)
	}
	if omitted := len(parts) - maxPrintedUnhealthyParts; omitted > 0 {
		table.AddRow(fmt.Sprintf("and %d more, which --json lists", omitted))
	}
}

func (s HealthStatus) formatAge() string {
	if s.HealthAgeSeconds == 0 {
		return "-"
	}
	return FormatSeconds(s.HealthAgeSeconds)
}

func (s HealthStatus) describeRepair() string {
	switch {
	case s.RepairDone:
		return "has ended"
	case s.RepairDue:
		return "has started"
	case s.RepairDelaySeconds > 0:
		return "starts in " + FormatSeconds(s.RepairDelaySeconds)
	}
	return ""
}

func addOperations(table Table, sites [2]Site) {
	if len(sites[0].Operations)+len(sites[1].Operations) > 0 {
		table.AddRow()
		table.AddRow("SITE", "OPERATION", "STATE", "DONE", "PROBLEM")
	}
	for _, site := range sites {
		for _, o := range site.Operations[:min(len(site.Operations), maxPrintedOperations)] {
			table.AddRow(site.Name, o.Name, o.State, fmt.Sprintf("%d of %d %s", o.Done, o.Total, o.Unit), o.Problem)
		}
	}
}

func addJobs(table Table, sites [2]Site) {
	if len(sites[0].Jobs.Oldest)+len(sites[1].Jobs.Oldest) > 0 {
		table.AddRow()
		table.AddRow("SITE", "OLDEST JOBS", "VOLUME", "FOR", "PROGRESS")
	}
	for _, site := range sites {
		for _, job := range site.Jobs.Oldest[:min(len(site.Jobs.Oldest), maxPrintedJobs)] {
			table.AddRow(site.Name, job.Purpose, job.Volume, FormatSeconds(job.AgeSeconds), FormatBytes(job.DoneBytes)+" of "+FormatBytes(job.TotalBytes))
		}
	}
	for _, site := range sites {
		if jobs := site.Jobs; jobs.LastFailure != "" {
			table.AddRow()
			table.AddRow(fmt.Sprintf("Site %s: %d of %d jobs failed under this leader, the last with: %s", site.Name, jobs.Failed, jobs.Failed+jobs.Completed, jobs.LastFailure))
		}
	}
}

// WriteText prints the node and its disks for a terminal.
func (n Node) WriteText(output io.Writer) error {
	table := NewTable(output)
	table.AddRow("node", n.Name)
	table.AddRow("machine", strings.TrimSpace(n.Machine+" "+n.Rack))
	table.AddRow("state", strings.TrimSpace(n.Health+" "+n.Evidence))
	table.AddRow("draining", fmt.Sprint(n.Draining))
	table.AddRow("heartbeat", FormatSeconds(n.HeartbeatAgeSeconds)+" ago")
	table.AddRow()
	table.AddRow("DISK", "PATH", "FLASH", "STATE", "COPIES", "STORED", "FREE", "SYNC", "EVIDENCE")
	for _, disk := range n.Disks {
		state := disk.Health
		if disk.Missing && disk.IsHealthy() { // the detector does not evaluate a missing disk without shards
			state = "missing"
		}
		if disk.Draining {
			state += ", draining"
		}
		table.AddRow(disk.ID, disk.Path, fmt.Sprint(disk.IsFlash), state, fmt.Sprint(disk.ShardCount), FormatBytes(disk.StoredBytes), FormatBytes(disk.FreeBytes),
			FormatSeconds(disk.SyncLatencySeconds), disk.Evidence)
	}
	return table.Flush()
}
