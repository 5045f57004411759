package cluster

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// Version is a cluster version: a set of formats and behaviours. The directories commit one once every process of
// both sites supports it, and nothing that belongs to it is used before. docs/formats.md has the rules.
type Version uint8

// The cluster versions.
const (
	Version1 Version = 1
	Version2 Version = 2
	Version3 Version = 3
)

// The versions that this build supports.
const (
	OldestVersion = Version1
	// OldestWritableVersion is the first under which this build creates, seals, rewrites and removes volumes.
	// A new directory starts at it.
	OldestWritableVersion = Version2
	NewestVersion         = Version3
)

// Build describes the program that a process runs.
type Build struct {
	// Name is the module version, which names the commit if the program was built from a checkout.
	Name          string  `json:"build"`
	OldestVersion Version `json:"oldest_cluster_version"`
	NewestVersion Version `json:"newest_cluster_version"`
}

// GetBuild describes this program.
var GetBuild = sync.OnceValue(func() Build {
	build := Build{Name: "unknown", OldestVersion: OldestVersion, NewestVersion: NewestVersion}
	if info, exists := debug.ReadBuildInfo(); exists && info.Main.Version != "" {
		build.Name = info.Main.Version
	}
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
