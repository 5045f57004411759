package tenancy

import (
	"cmp"
	"context"
	"hash/crc32"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/sitesync"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// maxCredentialCount includes the revoked ones. Every gateway keeps all in memory.
	maxCredentialCount = 50_000
	maxMaxAgeSeconds   = 365 * 24 * 60 * 60
	minURLSecretLength = 16
	maxURLSecretLength = 128
)

// Editor serves the changes, on the leader.
type Editor struct {
	*Records
	Sender *sitesync.Sender
	// CheckFence fails while a replaced site may still use the previous records.
	CheckFence func() error
}

// commitRecords succeeds without the other site, which then gets the records from the outbox.
func (e Editor) commitRecords(ctx context.Context, records metadata.TenancyRecords) (protocol.TenancyChange, error) {
	result, err := e.State.Propose(ctx, state.MergeTenancy(records))
	isConfirmed := err == nil && e.Sender.AwaitConfirmation(ctx, result.OutboxEnd) == nil
	isFencePending := e.CheckFence() != nil
	return protocol.TenancyChange{Records: records, IsInBothSites: isConfirmed && !isFencePending, IsFencePending: isFencePending}, err
}

// MergeRecords serves protocol.MergeTenancy.
func (e Editor) MergeRecords(ctx context.Context, records metadata.TenancyRecords) (change protocol.TenancyChange, _ error) {
	if len(records.Credentials) > protocol.MaxMergedCredentials {
		return change, errcode.Errorf(errcode.Invalid, "request has %d credentials, the limit is %d", len(records.Credentials), protocol.MaxMergedCredentials)
	}
	set, err := e.readSet(ctx)
	if err != nil {
		return change, err
	}
	if records = set.SelectNewRecords(records); records.IsEmpty() {
		return change, nil
	}
	return e.commitRecords(ctx, records)
}

// CreateTenant serves protocol.CreateTenant. Only site a assigns IDs, so that no two tenants get the same. The URL
// secret tells a repeated request from another one.
func (e Editor) CreateTenant(ctx context.Context, request protocol.TenantRequest) (change protocol.TenancyChange, _ error) {
	e.creationMutex.Lock()
	defer e.creationMutex.Unlock()
	set, err := e.readSet(ctx)
	if err = cmp.Or(err, e.Sender.CheckLink()); err != nil {
		return change, err
	}
	if err := cluster.ValidateTenantName(request.Name); err != nil {
		return change, errcode.Errorf(errcode.Invalid, "%v", err)
	}
	if e.State.GetMeta().Incarnation.GetSite() != cluster.SiteA || request.Settings.URLSecret == "" {
		return change, errcode.Errorf(errcode.Invalid, "a tenant is created in site %s, with url_secret", cluster.SiteA)
	}
	switch tenant, exists := set.FindTenant(request.Name); {
	case exists && tenant.URLSecret.Value != request.Settings.URLSecret:
		err = errcode.Errorf(errcode.Conflict, "tenant %q exists", request.Name)
	case exists:
		change, err = e.commitSettings(ctx, tenant, protocol.TenantRequest{})
	case len(set.Tenants) > int(cluster.MaxTenantID):
		err = errcode.Errorf(errcode.Conflict, "the cluster has its limit of %d tenants", cluster.MaxTenantID)
	default:
		change, err = e.commitSettings(ctx, metadata.Tenant{ID: findFreeID(set, request.Name), Name: request.Name}, request)
	}
	if err == nil && !change.IsInBothSites {
		err = errcode.Errorf(errcode.LinkDown, "the other site has not confirmed tenant %q", request.Name)
	}
	return change, err
}

// findFreeID starts at a hash of name. If every record of a tenant is lost, its name therefore gets its objects back,
// and another name is unlikely to.
func findFreeID(set *metadata.TenancySet, name string) cluster.TenantID {
	for id := cluster.TenantID(crc32.ChecksumIEEE([]byte(name))); ; id++ {
		if _, isUsed := set.Tenants[id&cluster.MaxTenantID]; !isUsed {
			return id & cluster.MaxTenantID
		}
	}
}

func findTenant(set *metadata.TenancySet, name string) (metadata.Tenant, error) {
	tenant, exists := set.FindTenant(name)
	if !exists {
		return tenant, errcode.Errorf(errcode.Invalid, "tenant %q does not exist", name)
	}
	return tenant, nil
}

// UpdateTenant serves protocol.UpdateTenant.
func (e Editor) UpdateTenant(ctx context.Context, request protocol.TenantRequest) (change protocol.TenancyChange, _ error) {
	set, err := e.readSet(ctx)
	if err != nil {
		return change, err
	}
	tenant, err := findTenant(set, request.Name)
	if err != nil {
		return change, err
	}
	change, err = e.commitSettings(ctx, tenant, request)
	if err == nil && request.Settings.IsPrivate != nil && *request.Settings.IsPrivate && e.State.GetMeta().ClusterVersion >= cluster.Version6 {
		_, err = e.RecordNameChanges(ctx, []protocol.TableChange{{Kinds: metadata.NameOutdated, Tenant: tenant.Name}}) // caches must drop its S3 keys
	}
	return change, err
}

func (e Editor) commitSettings(ctx context.Context, tenant metadata.Tenant, request protocol.TenantRequest) (change protocol.TenancyChange, _ error) {
	if err := cmp.Or(applySettings(&tenant, request, e.State.GetSiteTime()), validateSettings(tenant)); err != nil {
		return change, err
	}
	return e.commitRecords(ctx, metadata.TenancyRecords{Tenants: []metadata.Tenant{tenant}})
}

func validateSettings(tenant metadata.Tenant) error {
	switch secretLength := len(tenant.URLSecret.Value); {
	case tenant.QuotaBytes.Value < 0:
		return errcode.Errorf(errcode.Invalid, "quota_bytes is %d, expected at least 0", tenant.QuotaBytes.Value)
	case tenant.MaxAgeSeconds.Value > maxMaxAgeSeconds:
		return errcode.Errorf(errcode.Invalid, "max_age_seconds is %d, expected at most %d", tenant.MaxAgeSeconds.Value, maxMaxAgeSeconds)
	case tenant.ID == cluster.DefaultTenant && (tenant.IsPrivate() || secretLength > 0): // gateways serve it before they have its record
		return errcode.Errorf(errcode.Invalid, "the default tenant follows gateway.require_signed_urls and security.url_secret_file")
	case tenant.ID != cluster.DefaultTenant && (secretLength < minURLSecretLength || secretLength > maxURLSecretLength):
		return errcode.Errorf(errcode.Invalid, "url_secret has %d bytes, expected %d to %d", secretLength, minURLSecretLength, maxURLSecretLength)
	}
	return nil
}

// CreateCredential serves protocol.CreateCredential.
func (e Editor) CreateCredential(ctx context.Context, credential metadata.Credential) (change protocol.TenancyChange, _ error) {
	set, err := e.readSet(ctx)
	if err == nil {
		_, err = findTenant(set, credential.TenantName)
	}
	if err != nil {
		return change, err
	}
	known, exists := set.FindCredential(credential.AccessKey)
	switch credential.CreatedUnix = cmp.Or(known.CreatedUnix, e.State.GetSiteTime().Unix()); {
	case exists && known != credential:
		return change, errcode.Errorf(errcode.Conflict, "key %s is revoked, or has other attributes", credential.AccessKey)
	case !exists && set.CountCredentials() >= maxCredentialCount:
		return change, errcode.Errorf(errcode.Conflict, "the cluster has its limit of %d keys, including revoked ones", maxCredentialCount)
	}
	return e.commitRecords(ctx, metadata.TenancyRecords{Credentials: []metadata.Credential{credential}})
}

// RevokeCredential serves protocol.RevokeCredential.
func (e Editor) RevokeCredential(ctx context.Context, accessKey string) (change protocol.TenancyChange, _ error) {
	set, err := e.readSet(ctx)
	if err != nil {
		return change, err
	}
	credential, exists := set.FindCredential(accessKey)
	if !exists {
		return change, errcode.Errorf(errcode.Invalid, "no key has this access key")
	}
	credential.Secret, credential.RevokedUnix = "", cmp.Or(credential.RevokedUnix, max(e.State.GetSiteTime().Unix(), 1))
	return e.commitRecords(ctx, metadata.TenancyRecords{Credentials: []metadata.Credential{credential}})
}
