package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/manifest"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/objectid"
)

// maxPartsInMemory lets one part arrive while two are being made durable.
const maxPartsInMemory = 3

// errPartFailed interrupts the reading of a body. partWriter.failure has the cause.
var errPartFailed = errors.New("a part could not be stored")

// appendedPart is the outcome of one part's append.
type appendedPart struct {
	index   int
	receipt writer.Receipt
	err     error
}

// partWriter appends the parts of one upload while the next ones arrive.
type partWriter struct {
	upload   *upload
	ctx      context.Context
	cancel   context.CancelFunc
	manifest manifest.Manifest
	// stores parallels manifest.Parts.
	stores [][2][cluster.ReplicasPerSite]cluster.Endpoint
	claims []*partClaim
	// slotCount parts fit into the upload's reservation, and pendingCount of the slots hold a part in flight.
	slotCount, pendingCount int
	outcomes                chan appendedPart
	// failure is the first error of an append.
	failure error
}

// storeParts stores a body of more than one part, and takes over first.
func (u *upload) storeParts(first *needle.Draft) (id objectid.ID, err error) {
	w := &partWriter{upload: u, slotCount: 1, outcomes: make(chan appendedPart, maxPartsInMemory)}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	defer func() {
		w.cancel()
		w.waitForAppends()
		u.gateway.claims.removeClaims(w.claims)
	}()
	u.body.conn.BeginUpload(func() error {
		if err := u.gateway.link.CheckLink(); err != nil || w.ctx.Err() == nil {
			return err
		}
		return errPartFailed
	})
	w.addPart(first)
	if err = w.readRemainingParts(); err != nil && !errors.Is(err, errPartFailed) {
		return id, err
	}
	if w.waitForAppends(); w.failure != nil || err != nil {
		return id, cmp.Or(w.failure, err)
	}
	if err = w.replaceUnconfirmedParts(); err != nil {
		return id, err
	}

	encoded := w.manifest.Encode()
	draft := needle.NewDraft(len(encoded), u.storedMediaType)
	defer draft.Release()
	_ = draft.FillContent(bytes.NewReader(encoded), len(encoded)) // a bytes.Reader cannot fail
	draft.Header.Kind, draft.Header.ObjectSize, draft.Header.ObjectChecksum = needle.KindManifest, w.manifest.Size, w.manifest.ComputeChecksum()
	if id, err = u.commitObject(draft); err != nil {
		return id, err
	}
	// This check follows the manifest's append, so either it sees a collector's fence or the collector sees the manifest.
	unconfirmed, err := w.listUnconfirmedParts()
	if len(unconfirmed) > 0 {
		return id, cmp.Or(err, errPartsUnconfirmed)
	}
	return id, nil
}

func (w *partWriter) readRemainingParts() error {
	u := w.upload
	for {
		if w.waitForSlot(); w.failure != nil {
			return errPartFailed
		}
		capacity := manifest.PartSize
		if u.body.declaredSize >= 0 {
			capacity = int(min(u.body.declaredSize-w.manifest.Size, manifest.PartSize))
		}
		draft := needle.NewDraft(capacity, "")
		if err := draft.FillContent(u.input, capacity); err != nil && !errors.Is(err, io.EOF) {
			draft.Release()
			return err
		}
		w.addPart(draft)
		if hasMore, err := u.hasMoreInput(); !hasMore {
			return err
		}
	}
}

// waitForSlot reserves memory for another part if the budget has it, and otherwise waits for an earlier part's.
// An admitted upload therefore never fails for lack of memory, and never waits for another upload.
func (w *partWriter) waitForSlot() {
	switch {
	case w.pendingCount < w.slotCount:
	case len(w.outcomes) == 0 && w.slotCount < maxPartsInMemory && w.upload.reserveMemory(manifest.PartSize):
		w.slotCount++
	default:
		w.collectOutcome()
	}
}

func (w *partWriter) addPart(draft *needle.Draft) {
	w.manifest.Parts = append(w.manifest.Parts, manifest.Part{Checksum: draft.Header.ObjectChecksum})
	w.manifest.Size += draft.Header.ObjectSize
	w.stores = append(w.stores, [2][cluster.ReplicasPerSite]cluster.Endpoint{})
	w.startAppend(len(w.stores)-1, draft)
}

func (w *partWriter) startAppend(index int, draft *needle.Draft) {
	w.pendingCount++
	draft.Header.Kind = needle.KindPart
	claim := w.upload.gateway.claims.addClaim()
	w.claims = append(w.claims, claim)
	go func() {
		receipt, err := w.upload.gateway.appendNeedle(w.ctx, draft)
		draft.Release()
		claim.key = receipt.Needle
		close(claim.appended)
		w.outcomes <- appendedPart{index, receipt, err}
		if err != nil {
			w.cancel() // after the send, so that the cause is collected before its consequences
		}
	}()
}

func (w *partWriter) collectOutcome() {
	outcome := <-w.outcomes
	w.pendingCount--
	if outcome.err != nil {
		w.failure = cmp.Or(w.failure, outcome.err)
		return
	}
	w.manifest.Parts[outcome.index].Needle, w.stores[outcome.index] = outcome.receipt.Needle, outcome.receipt.Stores
	w.upload.stored = append(w.upload.stored, outcome.receipt.Needle)
}

func (w *partWriter) waitForAppends() {
	for w.pendingCount > 0 {
		w.collectOutcome()
	}
}
