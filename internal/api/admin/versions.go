package admin

import "fmt"

// describeVersions returns the cluster version, and the number of processes of each build.
func describeVersions(site Site) string {
	counts := map[string]int{}
	for _, node := range site.Nodes {
		counts[node.Version.Name]++
	}
	for _, member := range site.Directory.Members {
		counts[member.Version.Name]++
	}
	delete(counts, "")
	return fmt.Sprintf("%d; processes: %s", site.ClusterVersion.Committed, formatCounts(counts))
}

func addUpgradeBlockers(table Table, sites [2]Site) {
	for _, site := range sites {
		if versions := site.ClusterVersion; versions.Blocker != "" {
			table.AddRow()
			table.AddRow(fmt.Sprintf("Site %s stays at cluster version %d: %s", site.Name, versions.Committed, versions.Blocker))
		}
	}
}
