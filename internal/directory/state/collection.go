package state

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// SetCollectionBlocked records whether the last search for abandoned parts left out any volume.
type SetCollectionBlocked struct {
	IsBlocked bool `cbor:"IsBlocked"`
}

func (c SetCollectionBlocked) applyTo(t *transaction) error {
	if !c.IsBlocked {
		t.meta.CollectionBlockedUnix = 0
	} else if t.meta.CollectionBlockedUnix == 0 {
		t.meta.CollectionBlockedUnix = t.nowUnix
	}
	return nil
}

// AddIncompleteManifests adds to Volume.IncompleteManifests.
type AddIncompleteManifests struct {
	Volume    cluster.VolumeID   `cbor:"Volume"`
	Manifests metadata.NeedleSet `cbor:"Manifests"`
}

func (c AddIncompleteManifests) applyTo(t *transaction) error {
	volume, err := t.requireVolume(c.Volume)
	if err == nil {
		t.updateVolume(volume, func(volume *Volume) { volume.IncompleteManifests = volume.IncompleteManifests.Union(c.Manifests) })
	}
	return err
}
