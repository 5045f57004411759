package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls of backups and restores.
var (
	// ScanSyncRecords returns a page of a full scan, from a linearizable read.
	ScanSyncRecords = NewDirectoryMethod[ScanSyncRecordsRequest, ScanSyncRecordsResponse]("ScanSyncRecords", AllowLocalDirectory|LeaderOnly)
	// ListGatewayRecords returns a gateway's keys and a page of its acknowledged deletes. It needs no directory.
	ListGatewayRecords = NewNodeMethod[ListGatewayRecordsRequest, GatewayRecords]("ListGatewayRecords", AllowDirectories)
	// CheckVolumesKnown succeeds if no store of the receiver's site may hold a volume that the caller lacks.
	CheckVolumesKnown = NewDirectoryMethod[Empty, Empty]("CheckVolumesKnown", AllowRemoteDirectory|LeaderOnly)
)

// Calls that keep a change outside the directories for a restore.
var (
	// ReplicateLogLines returns once the receiver has synced another gateway's entries to its own log.
	ReplicateLogLines = NewNodeMethod[LogLines, Empty]("ReplicateLogLines", AllowNodes)
	// LogNameRows returns once the receiver has synced committed rows of the name table to its name log.
	LogNameRows = NewNodeMethod[[]TableRow, Empty]("LogNameRows", AllowDirectories)
	// LogGatewayRemoval returns once the receiver has synced the entry to its removal log.
	LogGatewayRemoval = NewNodeMethod[GatewayRemoval, Empty]("LogGatewayRemoval", AllowDirectories)
	// LogGatewayRegistrations does so for gateways of the other site.
	LogGatewayRegistrations = NewNodeMethod[[]GatewayRegistration, Empty]("LogGatewayRegistrations", AllowDirectories)
	// SaveTenancy returns once the receiver has merged committed records, and synced its file.
	SaveTenancy = NewNodeMethod[metadata.TenancyRecords, Empty]("SaveTenancy", AllowDirectories)
)

// ConfirmNewCluster is an operator's statement that no ID has a key which the directory lacks.
var ConfirmNewCluster = NewDirectoryMethod[Empty, Empty]("ConfirmNewCluster", AllowNodes|LeaderOnly)

// LogLines has whole lines of a gateway's log.
type LogLines struct {
	LogName string `cbor:"LogName"`
	Lines   []byte `cbor:"Lines"`
}

// GatewayRemoval says that a gateway's logs have left the cluster.
type GatewayRemoval struct {
	Name string `json:"Name"`
	// Incarnation and Version form a metadata.Cursor of the gateway's directory that includes the removal.
	Incarnation cluster.Incarnation `json:"Incarnation"`
	Version     uint64              `json:"Version"`
}

// GatewayRegistration says that a gateway may have logs, though neither a backup nor a later directory need list it.
type GatewayRegistration struct {
	Name     string           `json:"Name"`
	Endpoint cluster.Endpoint `json:"Endpoint"`
	HasStore bool             `json:"HasStore,omitempty"`
	// Cursor is one of the gateway's directory at which it was registered.
	Cursor metadata.Cursor `json:"Cursor"`
}

// ScanSyncRecordsRequest selects a page.
type ScanSyncRecordsRequest struct {
	metadata.ScanPosition
	// NewestVersion is the newest cluster version that the caller's build supports. It is zero before version 5.
	NewestVersion cluster.Version `cbor:"NewestVersion,omitempty"`
}

// CheckBuild refuses a caller that would drop records of the committed version from its backup.
func (r ScanSyncRecordsRequest) CheckBuild(committed cluster.Version) error {
	if committed > max(r.NewestVersion, cluster.Version4) {
		return errcode.Errorf(errcode.Invalid, "this haystore binary does not support cluster version %d, so its backup would be incomplete: run the upgraded one", committed)
	}
	return nil
}

// ScanSyncRecordsResponse has the sync records up to End.
type ScanSyncRecordsResponse struct {
	SyncRecords metadata.SyncRecords  `cbor:"SyncRecords"`
	End         metadata.ScanPosition `cbor:"End"`
}

// ListGatewayRecordsRequest selects a page of the delete log, or with IsTakedownLog of the takedowns and their marks.
type ListGatewayRecordsRequest struct {
	ListDeletesRequest
	IsTakedownLog bool `cbor:"IsTakedownLog,omitempty"`
	// IsNameLog selects the name log.
	IsNameLog bool `cbor:"IsNameLog,omitempty"`
	// IsRemovalLog selects the removal log.
	IsRemovalLog bool `cbor:"IsRemovalLog,omitempty"`
	// CopyLinkLogName, unless empty, is one of CopyLinkLogNames, and selects that log.
	CopyLinkLogName string `cbor:"CopyLinkLogName,omitempty"`
	// ListsNodes selects GatewayRecords.KnownDisks and Gateways in place of a log.
	ListsNodes bool `cbor:"ListsNodes,omitempty"`
	// TenancyDigests, unless nil, adds GatewayRecords.Tenancy to a page of a log.
	TenancyDigests *metadata.TenancyDigests `cbor:"TenancyDigests,omitempty"`
}

// GatewayRecords is the last page if Next is empty.
type GatewayRecords struct {
	Keys    []cluster.Key       `cbor:"Keys"`
	Deleted []cluster.NeedleKey `cbor:"Deleted"`
	Next    string              `cbor:"Next"`
	// LogProblem, unless empty, says why the log lacks entries of the requested time range.
	LogProblem string `cbor:"LogProblem,omitempty"`
	// CopyLinks replaces Deleted in a page of a log of copy links.
	CopyLinks []metadata.CopyLink `cbor:"CopyLinks,omitempty"`
	// NameRows does so in a page of the name log.
	NameRows []TableRow `cbor:"NameRows,omitempty"`
	// Removals and Registrations do so in a page of the removal log.
	Removals      []GatewayRemoval      `cbor:"Removals,omitempty"`
	Registrations []GatewayRegistration `cbor:"Registrations,omitempty"`
	// NameLogStartUnix, unless zero, is the time until which the name log is pruned. It accompanies a page of any log.
	NameLogStartUnix int64 `cbor:"NameLogStartUnix,omitempty"`
	// KnownDisks and Gateways are those of the gateway's volume map.
	KnownDisks []metadata.KnownDisk `cbor:"KnownDisks,omitempty"`
	Gateways   []cluster.Node       `cbor:"Gateways,omitempty"`
	// PeerGateways also answers ListsNodes, with a sample of the other site's gateways.
	PeerGateways []cluster.Node `cbor:"PeerGateways,omitempty"`
	// Tenancy has the gateway's buckets of tenants and keys whose digests differ from the request's.
	Tenancy metadata.TenancyRecords `cbor:"Tenancy,omitzero"`
	// QueuedDiscards accompanies Tenancy, with the needles that the gateway will discard once a directory answers.
	QueuedDiscards []cluster.NeedleKey `cbor:"QueuedDiscards,omitempty"`
	// ClusterVersion, unless zero, is one that the gateway knows to have been committed.
	ClusterVersion cluster.Version `cbor:"ClusterVersion,omitempty"`
}
