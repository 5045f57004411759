package cluster

import (
	"fmt"
	"regexp"
)

// TenantID identifies the owner of an object in its ID and its needle. Any but DefaultTenant needs cluster version 4.
type TenantID uint16

const (
	// DefaultTenant always exists. It owns the objects and tokens that name no other.
	DefaultTenant     TenantID = 0
	DefaultTenantName          = "default"
	// MaxTenantID is the largest that an object ID can hold.
	MaxTenantID TenantID = 1<<12 - 1
	// UnresolvedTenant stands for a tenant of which only the name is known. It owns nothing.
	UnresolvedTenant = MaxTenantID + 1
)

var tenantNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

// ValidateTenantName does not quote name, which may be a misplaced secret.
func ValidateTenantName(name string) error {
	if !tenantNamePattern.MatchString(name) {
		return fmt.Errorf("a tenant's name must match %s", tenantNamePattern)
	}
	return nil
}
