package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls that replace a lost site by a standby. See docs/design/substitution.md.
var (
	// SubstituteSite has the survivor check a standby, and make it the other site.
	SubstituteSite = NewDirectoryMethod[SubstituteSiteRequest, StandbyReport]("SubstituteSite", AllowNodes|LeaderOnly)
	// ConfirmUnreachable is an operator's statement that nobody reaches the replaced generations of a site.
	ConfirmUnreachable = NewDirectoryMethod[cluster.Site, Empty]("ConfirmUnreachable", AllowNodes|LeaderOnly)
	// DescribeStandby has a leader call the survivor's members at the given addresses, and describe its own site. It commits nothing.
	DescribeStandby = NewDirectoryMethod[[]string, StandbyDescription]("DescribeStandby", AllowRemoteDirectory|LeaderOnly|AnyGeneration)
	// PingAnyGeneration shows that a node is reachable between a standby and the survivor.
	PingAnyGeneration = NewNodeMethod[Empty, Empty]("PingAnyGeneration", AllowRemoteDirectory|AnyGeneration)
	// ExchangeDeployments merges the records of two leaders.
	ExchangeDeployments = NewDirectoryMethod[DeploymentReport, DeploymentReport]("ExchangeDeployments", AllowRemoteDirectory|LeaderOnly|AnyGeneration)
	// FenceTable returns once the name table of a replaced site has committed that it serves nothing.
	FenceTable = NewDirectoryMethod[Empty, Empty]("FenceTable", AllowLocalDirectory|LeaderOnly)
)

// SubstituteSiteRequest names a standby by its directory members.
type SubstituteSiteRequest struct {
	Members []string `cbor:"Members" json:"directory_members"`
	// IsCheck changes nothing.
	IsCheck bool `cbor:"IsCheck,omitempty" json:"check,omitempty"`
	// IsForced gives up the names and volumes that only the replaced site may have.
	IsForced bool `cbor:"IsForced,omitempty" json:"force,omitempty"`
}

// StandbyReport answers SubstituteSite.
type StandbyReport struct {
	Generation cluster.SiteGeneration `cbor:"Generation" json:"generation"`
	StoreCount int                    `cbor:"StoreCount" json:"store_count"`
	FreeBytes  int64                  `cbor:"FreeBytes" json:"free_bytes"`
	// Warnings do not prevent the substitution.
	Warnings []string `cbor:"Warnings,omitempty" json:"warnings"`
}

// StandbyDescription answers DescribeStandby.
type StandbyDescription struct {
	Generation cluster.SiteGeneration `cbor:"Generation"`
	Status     SiteStatus             `cbor:"Status"`
	// CallbackProblem says why the leader cannot call the survivor.
	CallbackProblem string `cbor:"CallbackProblem,omitempty"`
	// VersionLimit is the leader's directory.max_cluster_version, or zero.
	VersionLimit cluster.Version `cbor:"VersionLimit,omitempty"`
}

// StandbyCallTimeout bounds each step of the check of a standby.
const StandbyCallTimeout = 3 * time.Second

// DeploymentReport is what a leader of Generation has committed.
type DeploymentReport struct {
	Generation     cluster.SiteGeneration `cbor:"Generation"`
	ClusterVersion cluster.Version        `cbor:"ClusterVersion"`
	Deployments    metadata.Deployments   `cbor:"Deployments,omitempty"`
}
