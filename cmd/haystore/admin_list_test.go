package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cli/inventory"
)

func TestContinuationFlagsKeepTheColumnsOfAListing(t *testing.T) {
	require.Contains(t, formatContinuationFlags(&inventory.Scan{}, inventory.Format{}), "--no-tenant-column")
	require.NotContains(t, formatContinuationFlags(&inventory.Scan{}, inventory.Format{HasTenants: true}), "--no-tenant-column")
}
