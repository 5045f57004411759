package metadata

import (
	"cmp"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// Setting is a last-writer-wins register. Each field of a tenant has its own, so that concurrent changes of two fields both hold.
type Setting[Value cmp.Ordered] struct {
	Revision int64 `json:"Revision"`
	Value    Value `json:"Value"`
}

// SetValue dates the change, so that it also supersedes the changes that a restore has lost.
func (s *Setting[Value]) SetValue(value Value, now time.Time) {
	s.Revision, s.Value = max(s.Revision+1, now.UnixMilli()), value
}

func (s Setting[Value]) mergeWith(other Setting[Value]) Setting[Value] {
	if cmp.Or(cmp.Compare(s.Revision, other.Revision), cmp.Compare(s.Value, other.Value)) < 0 {
		return other
	}
	return s
}

// Visibility says who may read a tenant's objects.
type Visibility uint8

// The visibilities.
const (
	Public Visibility = iota
	Private
)

// Tenant is never deleted, because its objects keep its ID.
type Tenant struct {
	ID         cluster.TenantID    `json:"ID"`
	Name       string              `json:"Name"`
	Visibility Setting[Visibility] `json:"Visibility"`
	// QuotaBytes is zero without a quota.
	QuotaBytes Setting[int64] `json:"QuotaBytes"`
	// MaxAgeSeconds is negative, or has no revision, if the gateway's setting applies.
	MaxAgeSeconds Setting[int64] `json:"MaxAgeSeconds"`
	// URLSecret signs the tenant's URLs. The default tenant has none.
	URLSecret Setting[string] `json:"URLSecret"`
}

// IsPrivate reports whether reads need the tenant's token or signature.
func (t Tenant) IsPrivate() bool { return t.Visibility.Value != Public }

// GetRevision returns the highest revision of the settings.
func (t Tenant) GetRevision() int64 {
	return max(t.Visibility.Revision, t.QuotaBytes.Revision, t.MaxAgeSeconds.Revision, t.URLSecret.Revision)
}

// GetMaxAge returns the tenant's own cache lifetime, if it has one.
func (t Tenant) GetMaxAge() (_ time.Duration, isSet bool) {
	return time.Duration(t.MaxAgeSeconds.Value) * time.Second, t.MaxAgeSeconds.Revision != 0 && t.MaxAgeSeconds.Value >= 0
}

// MergeWith combines two records of one ID, in any order. Their names differ only if the ID was assigned again after its loss.
func (t Tenant) MergeWith(other Tenant) Tenant {
	if other.Name < t.Name {
		return other
	} else if other.Name == t.Name {
		t.Visibility, t.QuotaBytes = t.Visibility.mergeWith(other.Visibility), t.QuotaBytes.mergeWith(other.QuotaBytes)
		t.MaxAgeSeconds, t.URLSecret = t.MaxAgeSeconds.mergeWith(other.MaxAgeSeconds), t.URLSecret.mergeWith(other.URLSecret)
	}
	return t
}

// Credential is a key from "admin key create". Its revocation leaves a record without the secret, which is never deleted.
type Credential struct {
	AccessKey   string  `json:"AccessKey"`
	Secret      string  `json:"Secret,omitempty"`
	TenantName  string  `json:"TenantName"`
	Name        string  `json:"Name"`
	Scopes      uint8   `json:"Scopes"`
	IsBatch     bool    `json:"IsBatch,omitempty"`
	Rate        float64 `json:"Rate,omitempty"`
	CreatedUnix int64   `json:"CreatedUnix"`
	RevokedUnix int64   `json:"RevokedUnix,omitempty"`
}

// IsRevoked reports whether the credential is revoked.
func (c Credential) IsRevoked() bool { return c.RevokedUnix != 0 }

// MergeWith combines two records of one access key, in any order.
func (c Credential) MergeWith(other Credential) Credential {
	c.TenantName, c.Name, c.Scopes = min(c.TenantName, other.TenantName), min(c.Name, other.Name), c.Scopes&other.Scopes
	c.IsBatch, c.Rate = c.IsBatch || other.IsBatch, max(c.Rate, other.Rate)
	if c.CreatedUnix, c.RevokedUnix = min(c.CreatedUnix, other.CreatedUnix), max(c.RevokedUnix, other.RevokedUnix); c.IsRevoked() {
		c.Secret = ""
	}
	return c
}

// TenancyRecords can be merged in any order and any number of times.
type TenancyRecords struct {
	Tenants     []Tenant     `json:"Tenants,omitempty"`
	Credentials []Credential `json:"Credentials,omitempty"`
}

// IsEmpty reports whether there is no record.
func (r TenancyRecords) IsEmpty() bool { return len(r.Tenants)+len(r.Credentials) == 0 }

// AppendRecords adds those of other.
func (r *TenancyRecords) AppendRecords(other TenancyRecords) {
	r.Tenants, r.Credentials = append(r.Tenants, other.Tenants...), append(r.Credentials, other.Credentials...)
}
