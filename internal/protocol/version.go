package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
)

// Calls about builds and cluster versions. Every later build has to serve them unchanged.
var (
	GetMemberBuild  = NewDirectoryMethod[Empty, cluster.Build]("GetMemberBuild", AllowLocalDirectory)
	GetSiteVersions = NewDirectoryMethod[Empty, SiteVersions]("GetSiteVersions", AllowAll|LeaderOnly)
)

// SiteVersions is the progress of a site's upgrade.
type SiteVersions struct {
	Committed cluster.Version `json:"committed"`
	// Supported is the newest version that the site could commit.
	Supported cluster.Version `json:"supported"`
	// Blocker says why Committed is older than the newest version of the leader's build.
	Blocker string `json:"obstacle,omitempty"`
	// Version6Unix is when this directory committed cluster version 6, or zero.
	Version6Unix int64 `json:"version_6_committed_at,omitempty"`
}
