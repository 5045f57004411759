package cluster

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"sync"
)

// Version is a cluster version: a set of formats and behaviours. The directories commit one once every process of
// both sites supports it, and nothing that belongs to it is used before. docs/reference/formats.md has the rules.
type Version uint8

// The cluster versions.
const (
	Version1 Version = 1
	Version2 Version = 2
	Version3 Version = 3
	Version4 Version = 4
	Version5 Version = 5
	Version6 Version = 6
)

// The versions that this build supports.
const (
	// OldestVersion is the first whose stored data opens.
	OldestVersion = Version1
	// OldestWritableVersion is the first whose builds may run beside this one. A new directory starts at it.
	OldestWritableVersion = Version5
	NewestVersion         = Version6
)

// Build describes the program that a process runs.
type Build struct {
	// Name is the release, or else the module version, which names the commit if the program was built from a checkout.
	Name          string  `json:"build"`
	OldestVersion Version `json:"oldest_cluster_version"`
	NewestVersion Version `json:"newest_cluster_version"`
}

// releaseName is set by scripts/release.sh.
var releaseName string

// GetBuild describes this program.
var GetBuild = sync.OnceValue(func() Build {
	build := Build{Name: "unknown", OldestVersion: OldestVersion, NewestVersion: NewestVersion}
	if info, exists := debug.ReadBuildInfo(); exists && info.Main.Version != "" {
		build.Name = info.Main.Version
	}
	build.Name = cmp.Or(releaseName, build.Name)
	return build
})

func (b Build) String() string {
	return fmt.Sprintf("%s (cluster versions %d to %d)", b.Name, b.OldestVersion, b.NewestVersion)
}

// CheckVersion returns an error unless the build supports version.
func (b Build) CheckVersion(version Version) error {
	if version < b.OldestVersion || version > b.NewestVersion {
		return fmt.Errorf("cluster version %d is not supported by build %s", version, b)
	}
	return nil
}
