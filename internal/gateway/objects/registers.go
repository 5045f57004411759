package objects

import (
	"cmp"
	"context"
	"crypto/sha256"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// RegisterName locates a register from either site.
type RegisterName struct {
	Site cluster.Site         `cbor:"1,keyasint"`
	Key  protocol.RegisterKey `cbor:"2,keyasint"`
}

// DeriveRegisterKey returns the key for text among those of one purpose.
func DeriveRegisterKey(purpose string, text []byte) protocol.RegisterKey {
	digest := sha256.Sum256(append([]byte(purpose+"\n"), text...))
	return protocol.RegisterKey(digest[:])
}

// locateTimeout bounds the call to one gateway of the other site.
const locateTimeout = 500 * time.Millisecond

// OpenRegister returns a register that is kept for lifetime after each change.
func (s *Service) OpenRegister(ctx context.Context, name RegisterName, lifetime time.Duration) (register.Register, error) {
	opened := register.Register{Key: name.Key, Lifetime: lifetime}
	opened.Call = func(ctx context.Context, holder cluster.Endpoint, request protocol.RegisterRequest) (protocol.RegisterState, error) {
		return rpc.Call(ctx, s.Client, holder, protocol.AccessRegister, request)
	}
	if name.Site == s.Client.GetIdentity().Site {
		opened.Holders = register.ChooseHolders(name.Key, s.ListNodes())
		return opened, nil
	}
	for _, peer := range s.Link.ListPeers() {
		if err := s.Link.CheckLink(); err != nil {
			return opened, err
		}
		callCtx, cancel := context.WithTimeout(ctx, locateTimeout)
		holders, err := rpc.Call(callCtx, s.Client, peer.Endpoint, protocol.LocateRegister, name.Key)
		if cancel(); err == nil && len(holders.Endpoints) > 0 {
			opened.Holders = holders.Endpoints
			return opened, nil
		}
	}
	return opened, cmp.Or(s.Link.CheckLink(), register.ErrNoQuorum)
}

// EncodeRecord returns the value of a register that holds record.
func EncodeRecord(record any) []byte {
	encoded, _ := cbor.Marshal(record) // records hold only strings and integers
	return encoded
}

// DecodeRecord returns the zero record for the value of an unused register.
func DecodeRecord[Record any](value []byte, err error) (record Record, _ error) {
	if err != nil || len(value) == 0 {
		return record, err
	}
	err = cbor.Unmarshal(value, &record)
	return record, err
}

// SignRecordedID completes an ID from a register. Those are unsigned, because their holders log them to disk.
func (s *Service) SignRecordedID(unsigned string) (objectid.ID, error) {
	id, err := objectid.Parse(unsigned)
	if err != nil {
		return objectid.ID{}, err
	}
	key, err := s.FindKey(id.Needle.Volume)
	if err != nil {
		return objectid.ID{}, err
	}
	return key.Signer.Sign(id), nil
}
