package objects

import (
	"context"
	"errors"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// tombstoneLookupTimeout outlasts an election.
	tombstoneLookupTimeout = 5 * time.Second
	// peerLookupDelay is how long CheckRepeatedID waits for the site's directory before it also asks the other site's.
	peerLookupDelay = 50 * time.Millisecond
)

// ErrObjectDeleted refuses the repeat of an upload whose object has been deleted.
var ErrObjectDeleted = errors.New("the object of this upload has been deleted; upload it again with a new idempotency key, signed path or tus upload")

// CheckTombstone returns errcode.ErrDeleted if directory has a tombstone for id.
func CheckTombstone(ctx context.Context, directory *rpc.DirectoryClient, id objectid.ID) error {
	ctx, cancel := context.WithTimeout(ctx, tombstoneLookupTimeout)
	defer cancel()
	needles := protocol.VolumeNeedles{Volume: id.Needle.Volume, Needles: metadata.NewNeedleSet(roaring.BitmapOf(uint32(id.Needle.Sequence)))}
	response, err := rpc.CallDirectory(ctx, directory, protocol.LocateDeleted, needles)
	if err != nil {
		return errcode.Errorf(errcode.Unavailable, "look up the tombstone of %s: %v", id.Needle, err)
	} else if !response.Deleted.ToBitmap().IsEmpty() {
		return errcode.ErrDeleted
	}
	return nil
}

// CheckRepeatedID must precede a response with an ID that an earlier request has stored. It returns ErrObjectExpired or
// ErrObjectDeleted. Either directory has every acknowledged delete, whereas a store may learn of it later.
func (s *Service) CheckRepeatedID(ctx context.Context, id objectid.ID) error {
	if err := s.CheckExpiry(id); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, 2)
	lookUpTombstone := func(directory *rpc.DirectoryClient) {
		var err error
		defer func() { results <- err }()
		defer panics.Recover("request", &err)
		err = CheckTombstone(ctx, directory, id)
	}
	go lookUpTombstone(s.Directory)
	defer time.AfterFunc(peerLookupDelay, func() { lookUpTombstone(s.PeerDirectory) }).Stop()
	err := <-results
	if err != nil && !errors.Is(err, errcode.ErrDeleted) {
		err = <-results
	}
	if errors.Is(err, errcode.ErrDeleted) {
		return ErrObjectDeleted
	}
	return err
}
