package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListingCheckReportsOmittedAndDeletedObjects(t *testing.T) {
	objects := map[string]*objectState{"live": {}, "uncertain": {deleteStart: 1}, "deleted": {deleteStart: 1, deleteAck: 2}}
	unknownIDs, err := findUnacknowledged([]string{"live", "unknown"}, objects)
	require.NoError(t, err)
	require.Equal(t, []string{"unknown"}, unknownIDs)
	_, err = findUnacknowledged([]string{"uncertain"}, objects)
	require.ErrorContains(t, err, "is not listed")
	_, err = findUnacknowledged([]string{"live", "deleted"}, objects)
	require.ErrorContains(t, err, "deleted object")
}
