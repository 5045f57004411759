package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls about tenants and their credentials. Each may be repeated.
var (
	// SyncTenancy returns the buckets whose digests differ from the caller's, from a linearizable read.
	SyncTenancy = NewDirectoryMethod[metadata.TenancyDigests, SyncTenancyResponse]("SyncTenancy", AllowNodes)
	// ListTenants returns all tenants, from a linearizable read.
	ListTenants = NewDirectoryMethod[Empty, ListTenantsResponse]("ListTenants", AllowNodes)
	// MergeTenancy takes records that a gateway has and the directory lacks, as after a restore.
	MergeTenancy     = NewDirectoryMethod[metadata.TenancyRecords, TenancyChange]("MergeTenancy", AllowLocalNode|LeaderOnly)
	CreateTenant     = NewDirectoryMethod[TenantRequest, TenancyChange]("CreateTenant", AllowNodes|LeaderOnly)
	UpdateTenant     = NewDirectoryMethod[TenantRequest, TenancyChange]("UpdateTenant", AllowNodes|LeaderOnly)
	CreateCredential = NewDirectoryMethod[metadata.Credential, TenancyChange]("CreateCredential", AllowNodes|LeaderOnly)
	// RevokeCredential takes an access key.
	RevokeCredential = NewDirectoryMethod[string, TenancyChange]("RevokeCredential", AllowNodes|LeaderOnly)
	// GetUsage returns the sums that the receiver's leader has published.
	GetUsage = NewDirectoryMethod[Empty, metadata.ClusterUsage]("GetUsage", AllowRemoteDirectory)
	// BeginRecount has no effect during a recount.
	BeginRecount = NewDirectoryMethod[Empty, Empty]("BeginRecount", AllowNodes|LeaderOnly)
)

// MaxMergedCredentials bounds those of one MergeTenancy.
const MaxMergedCredentials = 2000

// SyncTenancyResponse has the directory's own digests.
type SyncTenancyResponse struct {
	Records metadata.TenancyRecords `cbor:"Records"`
	Digests metadata.TenancyDigests `cbor:"Digests"`
	// FreeBytes has what is left of each quota.
	FreeBytes map[cluster.TenantID]int64 `cbor:"FreeBytes"`
	// ClusterVersion is the committed one. Without it, a build of version 5 binds no signed URL to its key.
	ClusterVersion cluster.Version `cbor:"ClusterVersion,omitempty"`
}

// ListTenantsResponse is in the order of the tenants' names.
type ListTenantsResponse struct {
	Tenants []metadata.Tenant     `cbor:"Tenants"`
	Usage   metadata.ClusterUsage `cbor:"Usage"`
}

// TenantSettings has the fields of metadata.Tenant that a request sets. It is also the body of the admin API's request.
type TenantSettings struct {
	IsPrivate     *bool  `json:"private,omitempty"`
	QuotaBytes    *int64 `json:"quota_bytes,omitempty"`
	MaxAgeSeconds *int64 `json:"max_age_seconds,omitempty"`
	URLSecret     string `json:"url_secret,omitempty"`
}

// TenantRequest creates or changes a tenant.
type TenantRequest struct {
	Name     string         `cbor:"Name"`
	Settings TenantSettings `cbor:"Settings"`
	// BaseRevision, unless nil, is the tenant's revision as the sender has read it. The request replaces no later setting.
	BaseRevision *int64 `cbor:"BaseRevision,omitempty"`
}

// TenancyChange has the record that the receiver's site has committed. The other site gets it when it can be reached.
type TenancyChange struct {
	Records       metadata.TenancyRecords `cbor:"Records"`
	IsInBothSites bool                    `cbor:"IsInBothSites"`
	// IsFencePending is set while a replaced site may still use the previous records.
	IsFencePending bool `cbor:"IsFencePending,omitempty"`
}
