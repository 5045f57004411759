package objects

import (
	"context"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/ledger"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/sys/clock"
)

// uploadOutcome is what the ledger needs to know of an Upload.
type uploadOutcome struct {
	origin metadata.UploadOrigin
	tokenUpload
	// entry and appendedAt are those of the object, or of its last manifest.
	entry      *ledger.Entry
	appendedAt clock.Instant
	// isAcknowledged is set if the caller has got the ID of entry.
	isAcknowledged bool
	// partMutex guards partEntries, because parts are appended concurrently.
	partMutex   sync.Mutex
	partEntries []*ledger.Entry
}

// recordOutcomes ends all entries. If the outcome of a manifest is deferred, the check of that manifest covers the parts.
func (o *uploadOutcome) recordOutcomes() {
	o.takeEntry().RecordOutcome(o.isAcknowledged)
	o.partMutex.Lock()
	defer o.partMutex.Unlock()
	for _, entry := range o.partEntries {
		entry.RecordOutcome(o.isAcknowledged)
	}
	o.partEntries = nil
}

func (o *uploadOutcome) takeEntry() (entry *ledger.Entry) {
	entry, o.entry = o.entry, nil
	return entry
}

// DeferOutcome returns the entry of the ID that the caller has got, or nil, for a caller that may yet fail to pass it on.
func (o *uploadOutcome) DeferOutcome() *ledger.Entry {
	if !o.isAcknowledged {
		return nil
	}
	return o.takeEntry()
}

// StoreChunk is StoreObject for a chunk of the resumable upload owner.
func (u *Upload) StoreChunk(idempotency IdempotencyRecord, owner uint64, content Content) (objectid.ID, error) {
	u.origin = newUploadOrigin(idempotency, owner)
	return u.StoreObject(content)
}

// appendWithLedger is Writer.Append, with each attempt in the ledger.
func (u *Upload) appendWithLedger(ctx context.Context, builder *needle.RecordBuilder) (writer.Receipt, error) {
	s := u.service
	if builder.Header.Kind == needle.KindPart {
		return u.appendPartWithLedger(ctx, builder)
	}
	if u.origin != (metadata.UploadOrigin{}) {
		if now, err := s.ExpiryClock.GetTime(); err == nil {
			u.origin.StoredUnix = uint32(now.Unix())
		}
		u.appendedAt = s.Clock.Now()
	}
	u.takeEntry().RecordOutcome(false)
	u.entry = s.Ledger.NewEntry(u.origin)
	if err := u.setTokenAttribute(builder); err != nil {
		return writer.Receipt{}, err
	}
	return u.appendEntry(ctx, builder, u.entry, u.origin)
}

func (u *Upload) appendPartWithLedger(ctx context.Context, builder *needle.RecordBuilder) (writer.Receipt, error) {
	objectSize := u.size
	if u.size < 0 || u.origin.ChunkOwner != 0 {
		objectSize = metadata.UnknownObjectSize
	}
	origin := metadata.UploadOrigin{PartGroup: metadata.HashPartGroup(objectSize)}
	entry := u.service.Ledger.NewEntry(origin)
	u.partMutex.Lock()
	u.partEntries = append(u.partEntries, entry)
	u.partMutex.Unlock()
	return u.appendEntry(ctx, builder, entry, origin)
}

func (u *Upload) appendEntry(ctx context.Context, builder *needle.RecordBuilder, entry *ledger.Entry, origin metadata.UploadOrigin) (writer.Receipt, error) {
	if origin != (metadata.UploadOrigin{}) {
		if err := builder.SetAttribute(needle.AttributeUploadOrigin, origin.EncodeAttribute()); err != nil {
			return writer.Receipt{}, err
		}
	}
	id := objectid.FromHeader(builder.Header)
	return u.service.Writer.Append(writer.WithAttemptObserver(ctx, func(key cluster.NeedleKey) {
		id.Needle = key
		entry.AddAttempt(id)
	}), builder)
}
