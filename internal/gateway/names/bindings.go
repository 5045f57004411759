package names

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// firstContactTimeout bounds the delay of an upload whose home group the client has never called.
const firstContactTimeout = 500 * time.Millisecond

// bindingHeaderBytes precede the keys of a Binding.
const bindingHeaderBytes = 17

var (
	// ErrBindingCancelled refuses the write of a gateway that was taken for dead after it had stored the object.
	ErrBindingCancelled = errcode.Errorf(errcode.Unavailable, "the upload was cancelled while its gateway did not respond")
	// ErrOutcomeUnprovable means that the key lacks the object, but that a lost write may have bound it.
	ErrOutcomeUnprovable = errors.New("the key's home group may have lost entries since the object was stored")
)

// Target is the row that is to bind an object. UploadID is empty unless that is a part's.
type Target struct {
	BucketName, Name, UploadID string
	PartNumber                 int
}

// Binding is stored with an object, so that it can be cancelled if its gateway dies. It has the home group's
// protocol.Continuity (16, little-endian), the length of the part's key (1), that key, and the object's key.
type Binding []byte

// PrepareBinding implements Table. Its only call is the one in which the group's first write would have learned its base.
func (c *Client) PrepareBinding(ctx context.Context, target Target) Binding {
	if c.getClusterVersion() < cluster.Version6 || checkName(target.Name, MaxNameBytes) != nil || target.UploadID != "" && len(target.UploadID) != uploadIDLength {
		return nil
	}
	request := newTransaction(Bucket{Name: target.BucketName}, target.Name).TableWrite
	groups := c.groups[request.Hash.GetHomeSite()]
	if groups.FindGroup(request.Key).State.base.Load().Incarnation == 0 {
		ctx, cancel := context.WithTimeout(ctx, firstContactTimeout)
		defer cancel()
		if response, _, err := callGroup(ctx, callPlan{key: request.Key, groups: groups}, protocol.WriteTable, request); err == nil { // its base is stale
			groups.FindGroup(request.Key).State.recordPosition(response)
		}
	}
	since := groups.FindGroup(request.Key).State.continuity.Load()
	if since.ID == 0 {
		return nil
	}
	var partKey []byte
	if target.UploadID != "" {
		partKey = makePartKey(target.UploadID, target.PartNumber)
	}
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, since.ID), since.Version)
	return slices.Concat(header, []byte{byte(len(partKey))}, partKey, request.Key)
}

// CancelBinding queues the object as garbage and refuses its later writes, unless its key has it. id is signed.
// It returns nil once both sites have either outcome. An error other than ErrOutcomeUnprovable leaves the outcome open.
func (c *Client) CancelBinding(ctx context.Context, id objectid.ID, binding Binding) (isCancelled bool, _ error) {
	if len(binding) < bindingHeaderBytes || len(binding) <= bindingHeaderBytes+int(binding[bindingHeaderBytes-1]) {
		return false, fmt.Errorf("the binding is truncated at %d bytes: %w", len(binding), ErrOutcomeUnprovable)
	}
	keys, partKeyLength := binding[bindingHeaderBytes:], binding[bindingHeaderBytes-1]
	since := protocol.Continuity{ID: binary.LittleEndian.Uint64(binding), Version: binary.LittleEndian.Uint64(binding[8:])}
	failedCondition, err := c.writeRows(ctx, protocol.TableWrite{
		Key: keys[partKeyLength:], Hash: protocol.HashTableKey(keys[partKeyLength:]),
		Cancellation: &protocol.Cancellation{ObjectID: id.String(), PartKey: keys[:partKeyLength], Since: since},
	})
	if err == nil && failedCondition == protocol.ContinuityIsLost {
		err = ErrOutcomeUnprovable
	}
	return err == nil && failedCondition == 0, err
}
