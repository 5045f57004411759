package tenants

import (
	"bytes"
	"cmp"
	"errors"
	"strings"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

var (
	// ErrNoLease is retryable.
	ErrNoLease = errors.New("the gateway cannot fetch the current tenants and keys from a directory")
	// ErrUnknownTenant refuses a token of a file.
	ErrUnknownTenant = errors.New(`the token's tenant does not exist: run "haystore admin tenant create"`)
	// ErrOtherTenant does not say whether the ID was issued.
	ErrOtherTenant = errors.New("the ID names another tenant than the token's")
	// ErrLostTenant is retryable, since a gateway may yet return the record.
	ErrLostTenant = errors.New("the directory has no record of the object's tenant")
)

// AuthenticateToken takes the value of an Authorization header. It returns the zero grant for an unknown or revoked token.
func (r *Registry) AuthenticateToken(authorization []byte) (auth.Grant, error) {
	grant := r.options.FileTokens.GetGrant(authorization)
	if token := auth.ParseBearerToken(authorization); grant == (auth.Grant{}) && bytes.HasPrefix(token, []byte(auth.KeySecretPrefix)) {
		_, err := r.lookUp(func() bool {
			grant = r.keys.GetGrant(authorization)
			return grant != auth.Grant{} || r.isRevoked(auth.DeriveAccessKey(string(token)))
		})
		if err != nil {
			return auth.Grant{}, err
		}
	}
	return r.resolveTenant(grant)
}

// AuthenticateAccessKey returns the zero credential for an unknown or revoked S3 access key.
func (r *Registry) AuthenticateAccessKey(accessKey string) (_ auth.Credential, err error) {
	credential, isKnown := r.options.FileTokens.FindCredential(accessKey)
	if !isKnown && strings.HasPrefix(accessKey, auth.KeyAccessKeyPrefix) {
		_, err = r.lookUp(func() bool {
			credential, isKnown = r.keys.FindCredential(accessKey)
			return isKnown || r.isRevoked(accessKey)
		})
	}
	if err == nil {
		credential.Grant, err = r.resolveTenant(credential.Grant)
	}
	if err != nil {
		return auth.Credential{}, err
	}
	return credential, nil
}

func (r *Registry) isRevoked(accessKey string) bool {
	credential, _ := r.records.Load().FindCredential(accessKey)
	return credential.IsRevoked()
}

func (r *Registry) resolveTenant(grant auth.Grant) (auth.Grant, error) {
	if grant.TenantID == cluster.DefaultTenant {
		return grant, nil
	}
	isFound, err := r.lookUp(func() bool {
		tenant, exists := r.records.Load().FindTenant(grant.TenantName)
		grant.TenantID = tenant.ID
		return exists
	})
	if !isFound {
		return auth.Grant{}, cmp.Or(err, ErrUnknownTenant)
	}
	return grant, nil
}

// GetAdmissionGrant returns a token's name, priority and rate limit without waiting. The result permits nothing.
func (r *Registry) GetAdmissionGrant(authorization []byte) auth.Grant {
	grant := r.options.FileTokens.GetGrant(authorization)
	if grant == (auth.Grant{}) {
		grant = r.keys.GetGrant(authorization)
	}
	grant.Scopes, grant.TenantID = 0, cluster.UnresolvedTenant
	return grant
}

// GetTenant returns the current settings of the tenant of a verified ID or a grant. It never waits for the default tenant.
func (r *Registry) GetTenant(id cluster.TenantID) (metadata.Tenant, error) {
	return r.getCurrentTenant(id == cluster.DefaultTenant, func(records *metadata.TenancySet) (metadata.Tenant, bool) {
		tenant, exists := records.Tenants[id]
		return tenant, exists
	}, ErrLostTenant)
}

// FindTenant is GetTenant for a name, which may be unknown.
func (r *Registry) FindTenant(name string) (metadata.Tenant, error) {
	return r.getCurrentTenant(name == cluster.DefaultTenantName, func(records *metadata.TenancySet) (metadata.Tenant, bool) {
		return records.FindTenant(name)
	}, ErrUnknownTenant)
}

func (r *Registry) getCurrentTenant(isDefault bool, find func(*metadata.TenancySet) (metadata.Tenant, bool), errAbsent error) (tenant metadata.Tenant, _ error) {
	if isDefault {
		return r.records.Load().Tenants[cluster.DefaultTenant], nil
	}
	isFound, err := r.lookUp(func() (exists bool) {
		tenant, exists = find(r.records.Load())
		return exists
	})
	if !isFound {
		return tenant, cmp.Or(err, errAbsent)
	}
	return tenant, nil
}

// IsAttributable takes the result of an ID's verification. It reports whether the ID is valid or names a known tenant.
// That tenant's rules then precede verifyErr, so that others cannot tell an issued ID from a forged one.
func (r *Registry) IsAttributable(id objectid.ID, verifyErr error) bool {
	if verifyErr == nil {
		return true
	}
	_, isKnown := r.records.Load().Tenants[id.Tenant]
	return isKnown && id != objectid.ID{}
}

// CheckOwner returns ErrOtherTenant unless grant applies to the tenant of id, and otherwise verifyErr.
func (r *Registry) CheckOwner(grant auth.Grant, id objectid.ID, verifyErr error) error {
	if !grant.MayAccessTenant(id.Tenant) && r.IsAttributable(id, verifyErr) {
		return ErrOtherTenant
	}
	return verifyErr
}

// GetTenantName never waits. It takes an ID that another method has returned.
func (r *Registry) GetTenantName(id cluster.TenantID) string {
	return r.records.Load().Tenants[id].Name
}
