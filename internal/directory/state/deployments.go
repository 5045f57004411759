package state

import "github.com/mipic/haystore/internal/cluster/metadata"

// MergeDeployments adds to Meta.Deployments.
type MergeDeployments struct {
	Deployments metadata.Deployments `cbor:"Deployments"`
}

func (c MergeDeployments) applyTo(t *transaction) error {
	t.meta.Deployments = t.meta.Deployments.MergeRecords(c.Deployments...)
	return nil
}
