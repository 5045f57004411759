package services

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
)

func TestConcurrentBatchesAcrossTheLinkKeepTheirOrderAndTheirErrors(t *testing.T) {
	c := newTestCluster(t)
	// Each needle is a batch, and a short one ends before its predecessor.
	for range 4 {
		c.addRecord(iosched.MaxRequestBytes)
		c.addRecord(1000)
	}
	remote, targets := c.addReplica(siteB), c.addNodes(siteA, 2)
	require.NoError(t, c.runJob(c.newJob(metadata.BuildReplicas, targets[0])))
	c.requireNeedles(targets[0].getShard())

	c.destroyNode(targets[0])
	remote.corruptNeedle(5)
	require.Equal(t, errcode.Corrupt, errcode.GetCode(c.runJob(c.newJob(metadata.BuildReplicas, targets[1]))))
}
