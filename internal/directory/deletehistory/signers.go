package deletehistory

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
)

// signerSet restores the MACs, which the history does not store.
type signerSet map[cluster.Incarnation]*objectid.Signer

func newSignerSet(meta state.Meta) signerSet {
	signers := signerSet{}
	for _, key := range meta.Keys {
		signers[key.GetIncarnation()] = objectid.NewSigner(key)
	}
	return signers
}

func (s signerSet) signID(id objectid.ID) (objectid.ID, error) {
	signer := s[id.Needle.Volume.GetIncarnation()]
	if signer == nil {
		return id, errcode.Errorf(errcode.Unavailable, "the directory lacks the key of volume %s", id.Needle.Volume)
	}
	return signer.Sign(id), nil
}
