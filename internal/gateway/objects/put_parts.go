package objects

import (
	"bytes"
	"cmp"
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/writer"
)

const (
	// maxPendingParts are made durable while the next one arrives.
	maxPendingParts = 2
	// maxManifestAttempts bounds how often an upload replaces parts that lose a replica.
	maxManifestAttempts = 4
)

// appendedPart is the outcome of one part's append.
type appendedPart struct {
	index   int
	receipt writer.Receipt
	err     error
}

// partWriter appends the parts of one upload while the next ones arrive.
type partWriter struct {
	upload   *Upload
	manifest manifest.Manifest
	// stores parallels manifest.Parts.
	stores       [][2][]cluster.Endpoint
	claims       []*partClaim
	pendingCount int
	outcomes     chan appendedPart
	// replaced has the parts that no manifest names any more.
	replaced []objectid.ID
}

// NewPartID returns the unsigned ID under which a copy link names a part.
func NewPartID(decoded manifest.Manifest, index int, tenant cluster.TenantID, expiresUnix uint32) objectid.ID {
	part := decoded.Parts[index]
	return objectid.FromHeader(needle.Header{
		Key: part.Needle, Kind: needle.KindPart, ObjectSize: int64(decoded.GetPartLength(index)), ObjectChecksum: part.Checksum, Tenant: tenant, ExpiresUnix: expiresUnix,
	})
}

// storeParts stores a body of more than one part. It returns after every append has ended.
func (u *Upload) storeParts(first *receivedNeedle) (id objectid.ID, err error) {
	w := &partWriter{upload: u, outcomes: make(chan appendedPart, maxPendingParts+1)}
	defer func() {
		u.fail(err)
		_ = w.waitForAppends(0) // err has the first failure
		u.service.claims.removeClaims(w.claims)
	}()
	if u.storedMediaType != "" {
		first.builder.Header.MediaCode = u.mediaCode // it gives the length of an extended section
	}
	w.addPart(first)
	if err = w.receiveRemainingParts(); err != nil {
		return id, err
	}
	for attempt := 1; ; attempt++ {
		if err = w.replaceUnconfirmedParts(); err != nil {
			return id, err
		}
		if id, err = w.appendManifest(); err != nil {
			return id, err
		}
		// This check follows the manifest's append, so either it sees a collector's fence or the collector sees the manifest.
		unconfirmed, err := w.listUnconfirmedParts()
		if len(unconfirmed) == 0 {
			return id, u.service.Deletion.CommitCopies(u.ctx, id.Needle, w.replaced...)
		} else if err != nil || attempt == maxManifestAttempts {
			return id, cmp.Or(err, errPartsUnconfirmed)
		}
		// The next manifest names the same parts. This one must not stay listed, since its delete would delete them.
		if err := u.service.Deletion.CommitDiscards(u.ctx, id.Needle); err != nil {
			return id, err
		}
	}
}

func (w *partWriter) appendManifest() (objectid.ID, error) {
	encoded := w.manifest.Encode()
	builder := needle.NewRecordBuilder(len(encoded), w.upload.storedMediaType)
	defer builder.Release()
	_ = builder.FillContent(bytes.NewReader(encoded), len(encoded)) // a bytes.Reader cannot fail
	builder.Header.Kind, builder.Header.ObjectSize, builder.Header.ObjectChecksum = needle.KindManifest, w.manifest.Size, w.manifest.ComputeChecksum()
	return w.upload.commitObject(builder)
}

// receiveRemainingParts returns nil once all parts are durable.
func (w *partWriter) receiveRemainingParts() error {
	u := w.upload
	for {
		capacity := manifest.PartSize
		if u.size >= 0 {
			capacity = int(min(u.size-w.manifest.Size, manifest.PartSize))
		}
		// Waiting until the upload's earlier parts release their memory is faster than spooling.
		maxPending := maxPendingParts
		if !u.service.uploadMemory.SelectForContent(capacity).HasSpare(capacity + uploadOverhead) {
			maxPending = 0
		}
		if err := w.waitForAppends(maxPending); err != nil {
			return err
		}
		part, hasMore, err := u.receiveNeedle(u.input, capacity, "")
		if err != nil {
			return err
		}
		if w.addPart(part); !hasMore {
			return w.waitForAppends(0)
		}
	}
}

func (w *partWriter) addPart(part *receivedNeedle) {
	w.manifest.Parts = append(w.manifest.Parts, manifest.Part{Checksum: part.builder.Header.ObjectChecksum})
	w.manifest.Size += part.builder.Header.ObjectSize
	w.stores = append(w.stores, [2][]cluster.Endpoint{})
	w.startAppend(len(w.stores)-1, part)
}

// startAppend releases part when its append ends.
func (w *partWriter) startAppend(index int, part *receivedNeedle) {
	w.pendingCount++
	part.builder.Header.Kind = needle.KindPart
	claim := w.upload.service.claims.addClaim()
	w.claims = append(w.claims, claim)
	go func() {
		receipt, err := w.upload.appendNeedle(part.builder)
		part.release()
		if err != nil {
			w.upload.fail(err)
		}
		claim.key = receipt.Needle
		close(claim.appended)
		w.outcomes <- appendedPart{index, receipt, err}
	}()
}

// waitForAppends waits until at most maxPending are in flight, and returns the upload's first failure.
func (w *partWriter) waitForAppends(maxPending int) error {
	for ; w.pendingCount > maxPending; w.pendingCount-- {
		if outcome := <-w.outcomes; outcome.err == nil {
			w.manifest.Parts[outcome.index].Needle = outcome.receipt.Needle
			w.stores[outcome.index] = outcome.receipt.Stores
			w.upload.stored = append(w.upload.stored, outcome.receipt.Needle)
		}
	}
	return context.Cause(w.upload.ctx)
}
