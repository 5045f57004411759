package namedobjects

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/remotesite"
)

// Service is safe for concurrent use.
type Service struct {
	// Table's writes must run inside RunWrite.
	names.Table
	Objects  *objects.Service
	Link     *remotesite.Monitor
	Resolver *Resolver
}

// RunWrite refuses write during an outage of the link, and cancels its context when one begins.
func (s *Service) RunWrite(ctx context.Context, write func(context.Context) error) error {
	outage := s.Link.WatchLink()
	if err := s.Link.GetOutage(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-outage:
			cancel(remotesite.ErrLinkDown)
		case <-ctx.Done():
		}
	}()
	if err := write(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// StoreAndBind stores body as a named object, closes upload, and calls bind to write the ID to the table. It discards
// the object only if the table has refused it, and leaves a write with an unknown outcome to the Resolver.
// If the process dies first, the directory has the binding cancelled, so bind must write the ID to no other row than target.
// body must verify itself before it returns io.EOF. An empty one needs no needle, and gets the zero ID.
func (s *Service) StoreAndBind(ctx context.Context, upload *objects.Upload, target names.Target, body io.Reader, isAbandoned func() bool, bind func(objectid.ID) error) error {
	return s.storeAndBind(upload, target, objects.Content{Body: body, IsAbandoned: isAbandoned}, &binder{ctx: ctx, bind: func(_ context.Context, id objectid.ID) error { return bind(id) }})
}

// StoreAndOffer is StoreAndBind in one round trip of the link. It may first call bind on another goroutine, during the append,
// and then again if that returns names.ErrOfferDeclined. bind must write the ID with the context that it gets.
func (s *Service) StoreAndOffer(ctx context.Context, upload *objects.Upload, target names.Target, body io.Reader, isAbandoned func() bool, bind func(context.Context, objectid.ID) error) error {
	content, b := objects.Content{Body: body, IsAbandoned: isAbandoned}, &binder{ctx: ctx, bind: bind}
	if s.TakesOffers() {
		content.Offer = b.startOffer
	}
	return s.storeAndBind(upload, target, content, b)
}

func (s *Service) storeAndBind(upload *objects.Upload, target names.Target, content objects.Content, b *binder) error {
	defer upload.Close()
	input := bufio.NewReaderSize(content.Body, 0) // the minimum, so that reads bypass the buffer
	if _, err := input.Peek(1); errors.Is(err, io.EOF) {
		_ = upload.Close()
		return b.finishBinding(objectid.ID{})
	} else if err != nil {
		return err
	}
	content.Body, content.IsNamed, content.Binding, content.VerifyBody = input, true, s.PrepareBinding(b.ctx, target), func(uint32) error { return nil }
	id, err := upload.StoreObject(content)
	if err != nil {
		return err
	}
	entry, isBound := upload.DeferOutcome(), false
	defer func() { entry.RecordOutcome(isBound) }()
	_ = upload.Close() // a slow table must not hold the admission of native uploads
	err = b.finishBinding(id)
	if isBound = err == nil; isRefusal(err) {
		s.Resolver.discardObject(b.ctx, id)
	} else if pending, isPending := errors.AsType[*names.PendingWriteError](err); isPending {
		s.Resolver.AddBinding(id, pending)
	}
	return err
}

// isRefusal reports whether err proves that a write has bound nothing, and never will.
func isRefusal(err error) bool {
	refusals := []error{names.ErrBucketNotFound, names.ErrObjectNotFound, names.ErrUploadNotFound, names.ErrPreconditionFailed, names.ErrInvalidArgument, names.ErrTableFull}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}
