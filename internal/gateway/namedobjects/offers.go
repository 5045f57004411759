package namedobjects

import (
	"context"
	"errors"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/panics"
)

// binder writes an object's ID to the table, during its append if the writer offers it.
type binder struct {
	ctx  context.Context
	bind func(context.Context, objectid.ID) error
	// offerResult is nil without an offer.
	offerResult chan error
}

// startOffer is an objects.Content.Offer.
func (b *binder) startOffer(id objectid.ID, remote protocol.RemoteAppend) <-chan bool {
	b.offerResult = make(chan error, 1)
	isDeclined := make(chan bool, 1)
	go func() {
		err := b.runOffer(id, remote)
		b.offerResult <- err
		isDeclined <- errors.Is(err, names.ErrOfferDeclined)
	}()
	return isDeclined
}

func (b *binder) runOffer(id objectid.ID, remote protocol.RemoteAppend) (err error) {
	defer panics.Recover("request", &err)
	return b.bind(names.WithOffer(b.ctx, id, remote), id)
}

// finishBinding takes the stored object, which is the offered one unless that was declined.
func (b *binder) finishBinding(id objectid.ID) error {
	if b.offerResult != nil {
		if err := <-b.offerResult; !errors.Is(err, names.ErrOfferDeclined) {
			return err
		}
	}
	return b.bind(b.ctx, id)
}
