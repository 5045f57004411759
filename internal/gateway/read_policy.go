package gateway

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/routes"
)

// IsPrivate reports whether this gateway serves the tenant's objects only with its token or signature.
func (s *Service) IsPrivate(tenant metadata.Tenant) bool {
	return s.Config.RequireSignedURLs || tenant.IsPrivate()
}

// GetMaxAge returns how long a cache may serve the tenant's objects. That is zero while its setting is unknown.
func (s *Service) GetMaxAge(tenant metadata.Tenant) time.Duration {
	if tenant.ID == cluster.DefaultTenant { // the only one that is served before the first sync
		if s.Tenants.AwaitFirstSync() != nil {
			return 0
		}
		tenant, _ = s.Tenants.GetTenant(tenant.ID) // never fails for this tenant
	}
	if maxAge, isSet := tenant.GetMaxAge(); isSet {
		return maxAge
	}
	return s.Config.MaxAge.Get()
}

// ListURLSecrets returns the secrets that verify the tenant's URLs. The first signs. Only the default tenant uses keys and
// security.url_secret_file, since its backends know those secrets.
func (s *Service) ListURLSecrets(tenant metadata.Tenant, keys ...*routes.Key) (secrets [][]byte) {
	if tenant.ID != cluster.DefaultTenant {
		return [][]byte{[]byte(tenant.URLSecret.Value)}
	}
	for _, key := range keys {
		secrets = append(secrets, s.Tokens.URLSecrets.ListSecrets(key.URLSecret[:])...)
	}
	return secrets
}
