package objects

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/registerkey"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// RegisterName locates a register from either site.
type RegisterName struct {
	Site cluster.Site         `cbor:"1,keyasint"`
	Key  protocol.RegisterKey `cbor:"2,keyasint"`
}

// DeriveRegisterKey returns the key for text among those of one purpose.
func DeriveRegisterKey(purpose string, text []byte) protocol.RegisterKey {
	return registerkey.DeriveKey(purpose, text)
}

// locateTimeout is how long one node of the other site may take before the next is asked too.
const locateTimeout = 500 * time.Millisecond

const locateRetryDelay, locateRetryTimeout = 50 * time.Millisecond, 1500 * time.Millisecond

// OpenRegister returns a register that is kept for lifetime after each change.
func (s *Service) OpenRegister(ctx context.Context, name RegisterName, lifetime time.Duration) (*register.Register, error) {
	return s.locateRegister(ctx, name, lifetime, cluster.Endpoint{})
}

// locateRegister is OpenRegister, but asks failedPeer last if it is still the first peer.
func (s *Service) locateRegister(ctx context.Context, name RegisterName, lifetime time.Duration, failedPeer cluster.Endpoint) (opened *register.Register, err error) {
	opened = s.newRegister(name, lifetime)
	// A gateway that has just started may lack its peers or a layout.
	for start := time.Now(); ; wakeup.Sleep(ctx, locateRetryDelay) {
		if name.Site == s.Client.GetIdentity().Site {
			opened.Holders, err = s.Registers.LocateHolders(ctx, name.Key)
		} else {
			opened.Holders, err = s.locateRemoteHolders(ctx, opened, failedPeer)
		}
		if err == nil || ctx.Err() != nil || s.Link.CheckLink() != nil || time.Since(start) > locateRetryTimeout && !s.Registers.IsFirstLayoutDue(start) {
			return opened, err
		}
	}
}

func (s *Service) newRegister(name RegisterName, lifetime time.Duration) *register.Register {
	return &register.Register{
		Key: name.Key, Lifetime: lifetime, MaxAge: lifetime, Calls: s.holderCalls, Locate: bindHolderCall(s, protocol.LocateRegister),
		OpenRemoteCopy: func(ctx context.Context, lifetime time.Duration) (*register.Register, error) {
			remote, err := s.openRelayedRegister(ctx, RegisterName{Site: name.Site.GetPeer(), Key: DeriveRegisterKey("remote copy", name.Key[:])}, lifetime)
			remote.OpenRemoteCopy = nil
			return remote, err
		},
	}
}

// openRelayedRegister is OpenRegister, but reaches the holders in the other site through a peer that is connected already.
// That saves the round trips which locate and dial them.
func (s *Service) openRelayedRegister(ctx context.Context, name RegisterName, lifetime time.Duration) (*register.Register, error) {
	peers := s.Link.ListPeers()
	if name.Site == s.Client.GetIdentity().Site || len(peers) == 0 {
		return s.OpenRegister(ctx, name, lifetime)
	}
	opened, relay := s.newRegister(name, lifetime), register.SelectRelay(s.relayCalls, peers)
	opened.Relay = func(ctx context.Context, request protocol.RegisterRequest) (protocol.RelayedAnswers, error) {
		relayCtx, cancel := context.WithTimeout(ctx, locateTimeout)
		defer cancel()
		relayed, err := s.relayCalls.Call(relayCtx, relay, request)
		if err == nil || len(opened.Holders.Quorums) > 0 {
			return relayed, err
		}
		located, err := s.locateRegister(ctx, name, lifetime, relay)
		return protocol.RelayedAnswers{Holders: located.Holders}, err
	}
	if s.canBatchRegisterCalls() {
		opened.WriteCopy = func(ctx context.Context, request protocol.RegisterRequest) (bool, error) {
			ctx, cancel := context.WithTimeout(ctx, locateTimeout)
			defer cancel()
			return bindHolderCall(s, protocol.WriteRegisterCopy)(ctx, relay, request)
		}
	}
	return opened, nil
}

func (s *Service) canBatchRegisterCalls() bool { return s.GetClusterVersion() >= cluster.Version6 }

func (s *Service) createRegisterBatchers() {
	s.holderCalls = &register.HolderBatcher{
		Site: s.Endpoint.Site, CallOne: bindHolderCall(s, protocol.AccessRegister), CallMany: bindHolderCall(s, protocol.AccessRegisters), CanBatch: s.canBatchRegisterCalls,
	}
	s.relayCalls = &register.RelayBatcher{
		Site: s.Endpoint.Site, CallOne: bindHolderCall(s, protocol.RelayRegister), CallMany: bindHolderCall(s, protocol.RelayRegisters), CanBatch: s.canBatchRegisterCalls,
	}
}

// bindHolderCall returns a call that ends when the link fails, so that its upload is refused in time.
func bindHolderCall[Request, Response any](s *Service, method protocol.Method[Request, Response]) func(context.Context, cluster.Endpoint, Request) (Response, error) {
	return func(ctx context.Context, holder cluster.Endpoint, request Request) (Response, error) {
		outage := s.Link.WatchLinkContext()
		if holder.Site == s.Client.GetIdentity().Site && s.Link.GetOutage() != nil {
			ctx, cancel := context.WithTimeout(ctx, locateTimeout)
			defer cancel()
			response, err := rpc.Call(ctx, s.Client, holder, method, request)
			if err != nil && ctx.Err() != nil {
				err = remotesite.ErrLinkDown
			}
			return response, err
		}
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(outage, func() { cancel(remotesite.ErrLinkDown) })()
		response, err := rpc.Call(ctx, s.Client, holder, method, request)
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		return response, err
	}
}

func (s *Service) locateRemoteHolders(ctx context.Context, opened *register.Register, failedPeer cluster.Endpoint) (protocol.RegisterHolders, error) {
	callCtx, cancel := context.WithTimeout(context.Background(), register.CallTimeout) // a late call outlasts the request
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	peers := s.Link.ListPeers()
	if len(peers) > 0 && peers[0].Endpoint == failedPeer {
		peers = slices.Concat(peers[1:], peers[:1])
	}
	located := make(chan *protocol.RegisterHolders, len(peers))
	for remaining := len(peers); remaining > 0; {
		if len(peers) > 0 {
			go func(peer cluster.Endpoint) {
				if holders, err := opened.Locate(callCtx, peer, opened.Key); err == nil && len(holders.Quorums) > 0 {
					located <- &holders
				} else {
					located <- nil
				}
			}(peers[0].Endpoint)
			peers = peers[1:]
		}
		select {
		case holders := <-located:
			if remaining--; holders != nil {
				return *holders, nil
			}
		case <-time.After(locateTimeout):
		}
	}
	return protocol.RegisterHolders{}, cmp.Or(s.Link.CheckLink(), register.ErrNoQuorum)
}

// EncodeRecord returns the value of a register that holds record.
func EncodeRecord(record any) []byte {
	encoded, _ := cbor.Marshal(record) // records hold only strings and integers
	return encoded
}

// recordDecoder accepts any bytes in strings, since header values need not be UTF-8.
var recordDecoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode() // the options are constant

// DecodeRecord returns the zero record for the value of an unused register.
func DecodeRecord[Record any](value []byte, err error) (record Record, _ error) {
	if err != nil || len(value) == 0 {
		return record, err
	}
	err = recordDecoder.Unmarshal(value, &record)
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
