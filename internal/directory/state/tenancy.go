package state

import (
	"errors"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// TenancyChange takes Meta.TenancyVersion from PreviousVersion to Version.
type TenancyChange struct {
	Records                  metadata.TenancyRecords
	PreviousVersion, Version uint64
}

// MergeTenancy merges tenants and credentials and sends them to the other site, even if they exist.
type MergeTenancy metadata.TenancyRecords

func (c MergeTenancy) applyTo(t *transaction) error {
	if !t.meta.IsImported() {
		return ErrNotImported
	}
	t.mergeTenancy(metadata.TenancyRecords(c))
	t.appendOutbox(metadata.SyncRecords{Tenancy: metadata.TenancyRecords(c)})
	return nil
}

func (t *transaction) mergeTenancy(records metadata.TenancyRecords) {
	for _, tenant := range records.Tenants {
		mergeRecord(t, makeKey(prefixTenant, uint64(tenant.ID)), tenant)
	}
	for _, credential := range records.Credentials {
		mergeRecord(t, append([]byte{prefixCredential}, credential.AccessKey...), credential)
	}
	if !records.IsEmpty() {
		change := TenancyChange{Records: records, PreviousVersion: t.meta.TenancyVersion, Version: t.advanceVersion()}
		t.meta.TenancyVersion, t.changes.Tenancy = change.Version, append(t.changes.Tenancy, change)
	}
}

func mergeRecord[Record interface{ MergeWith(Record) Record }](t *transaction, key []byte, record Record) {
	known, err := getRecord[Record](t.view, key)
	if t.recordError(err); known != nil {
		record = record.MergeWith(*known)
	}
	t.setRecord(key, record)
}

// ListTenancyRecords returns all tenants and credentials.
func (v View) ListTenancyRecords() (metadata.TenancyRecords, error) {
	tenants, tenantsErr := listRecords[metadata.Tenant](v, prefixTenant)
	credentials, err := listRecords[metadata.Credential](v, prefixCredential)
	return metadata.TenancyRecords{Tenants: tenants, Credentials: credentials}, errors.Join(tenantsErr, err)
}
