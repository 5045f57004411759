package objects

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/storedheaders"
	"github.com/mipic/haystore/internal/gateway/firstattempts"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/panics"
)

// ErrAbandoned ends an upload whose client can no longer receive an ID.
var ErrAbandoned = errors.New("the client has closed the connection")

// Content is what a client uploads.
type Content struct {
	// Body must return io.EOF only after the last byte of the object.
	Body io.Reader
	// MediaType has 1 to needle.MaxMediaTypeLength bytes, unless IsNamed is set.
	MediaType string
	Headers   storedheaders.Fields
	// IsNamed marks the object with objectid.NamedMediaCode.
	IsNamed bool
	// Binding, unless empty, is stored as the needle.AttributeBinding of the object's own needle.
	Binding []byte
	// Offer, unless nil, is a writer.Offer for a permanent object without parts. Unless it is declined, StoreObject returns that ID.
	Offer func(objectid.ID, protocol.RemoteAppend) (isDeclined <-chan bool)
	// VerifyBody may refuse the complete body, given its CRC32C.
	VerifyBody func(checksum uint32) error
	// IsAbandoned reports whether the client is certain not to receive a response.
	IsAbandoned func() bool
	// TTL is the lifetime of the object, at most MaxTTL, or zero for a permanent one.
	TTL time.Duration
	// ExpiresUnix, unless zero, replaces TTL by a fixed time.
	ExpiresUnix uint32
}

// Upload is an admitted request to store one object.
type Upload struct {
	// Tenant owns the object. The caller sets it before it stores any content.
	Tenant cluster.TenantID

	service *Service
	ctx     context.Context
	fail    context.CancelCauseFunc
	// size is negative if it is unknown.
	size          int64
	maxWait       time.Duration
	admission     permit
	admissionWait time.Duration

	content Content
	// input reads content.Body, and can look ahead for its end.
	input *bufio.Reader
	// storedMediaType is empty if mediaCode is set.
	mediaCode       uint8
	storedMediaType string
	// stored lists the needles that are durable.
	stored      []cluster.NeedleKey
	expiresUnix atomic.Uint32
	// wasOffered is set once a row may have the ID, so that nothing may discard it.
	wasOffered bool
	uploadOutcome
}

// AdmitUpload waits until the link and the disks have room for an object of size bytes, which is negative if unknown.
// maxWait is that of limiter.WaitInQueue. The caller must close the upload.
func (s *Service) AdmitUpload(ctx context.Context, size int64, maxWait time.Duration) (*Upload, error) {
	if err := cmp.Or(s.Link.CheckLink(), s.Ledger.CheckCapacity()); err != nil {
		return nil, err
	}
	u := &Upload{service: s, size: size, maxWait: maxWait}
	u.ctx, u.fail = context.WithCancelCause(ctx)
	if err := u.acquireAdmission(u.getFirstCapacity()); err != nil {
		return nil, errors.Join(err, u.Close())
	}
	return u, nil
}

// getFirstCapacity assumes that an object of unknown size is an image.
func (u *Upload) getFirstCapacity() int {
	if u.size < 0 {
		return writer.MaxImageBytes
	}
	return int(min(u.size, manifest.PartSize))
}

func (u *Upload) acquireAdmission(contentLength int) error {
	s := u.service
	appends := s.getAppendLimiter(u.ctx, contentLength)
	appends.RecordDelay(s.measureAppendDelay(contentLength))
	u.admission.release()
	amount := contentLength + uploadOverhead
	if !appends.TryAcquire(amount) {
		defer u.failOnOutage()()
		start := time.Now()
		if err := appends.Acquire(u.ctx, amount, u.maxWait); err != nil {
			return err
		}
		u.admissionWait = time.Since(start)
	}
	u.admission = permit{appends, amount}
	return s.Link.GetOutage()
}

// failOnOutage ends a wait that may be longer than the 2 s in which a link cut has to refuse the upload.
func (u *Upload) failOnOutage() (stop func() bool) {
	link := u.service.Link
	return context.AfterFunc(link.WatchLinkContext(), func() { u.fail(cmp.Or[error](link.GetOutage(), remotesite.ErrLinkDown)) })
}

// GetFailure returns an error once the upload cannot succeed, so that a read of its body need not go on.
func (u *Upload) GetFailure() error { return cmp.Or(u.service.Link.CheckLink(), context.Cause(u.ctx)) }

// Close ends the upload. It may be repeated, and returns nil.
func (u *Upload) Close() error {
	u.fail(nil)
	u.recordOutcomes()
	u.receivedBody.release()
	u.admission.release()
	return nil
}

// StoreObject returns the object's ID once it is durable in both sites. After an error nothing of it remains. It may
// be called once.
func (u *Upload) StoreObject(content Content) (objectid.ID, error) {
	u.content, u.input = content, bufio.NewReaderSize(content.Body, 0) // the minimum, so that reads bypass the buffer
	if err := cmp.Or(u.service.checkVersionWritable(), u.service.Ledger.CheckTenantShare(u.Tenant)); err != nil {
		return objectid.ID{}, err
	}
	if content.IsNamed {
		u.mediaCode = objectid.NamedMediaCode
	} else if content.Headers != "" {
		u.storedMediaType, u.mediaCode = needle.PadExtendedSection(content.MediaType + string(content.Headers))
	} else if u.mediaCode = objectid.FindMediaCode(content.MediaType); u.mediaCode == 0 {
		u.storedMediaType = content.MediaType
	}
	id, err := u.storeNeedles()
	if err == nil && !u.wasOffered {
		_, err = u.getExpiry() // the last append may have outlasted the TTL
	}
	if err == nil && !u.wasOffered && content.IsAbandoned() {
		err = ErrAbandoned
	}
	if err == nil && u.firstAttempt != nil {
		err = u.firstAttempt.Acknowledge(id, content.hashAttributes())
	}
	if u.isAcknowledged = err == nil; err == nil {
		return id, nil
	}
	if appends := u.admission.limiter; appends != nil && u.admissionWait > u.maxWait && content.IsAbandoned() {
		appends.ReportClientTimeout(u.admissionWait)
	}
	if len(u.stored) > 0 {
		u.service.Deletion.DiscardNeedles(u.stored...)
	}
	return objectid.ID{}, err
}

func (u *Upload) storeNeedles() (objectid.ID, error) {
	if received := u.receivedBody; received != nil {
		defer received.release()
		return u.commitObject(received.builder)
	}
	first, hasMore, err := u.receiveNeedle(u.input, u.getFirstCapacity(), u.storedMediaType)
	defer func() { first.release() }()
	if hasMore && u.size < 0 {
		start := first
		defer start.release()
		if err := u.acquireAdmission(manifest.PartSize); err != nil {
			return objectid.ID{}, err
		}
		first, hasMore, err = u.receiveNeedle(io.MultiReader(start.drainContent(), u.input), manifest.PartSize, u.storedMediaType)
	}
	switch {
	case err != nil:
		return objectid.ID{}, err
	case hasMore:
		return u.storeParts(first)
	case u.firstAttempt != nil && u.firstAttempt.CheckFindable() != nil:
		u.receivedBody, first = first, nil
		return objectid.ID{}, firstattempts.ErrNotFindable
	}
	return u.commitObject(first.builder)
}

// commitObject appends the needle that holds the object or its manifest, and signs the ID.
func (u *Upload) commitObject(builder *needle.RecordBuilder) (objectid.ID, error) {
	header := &builder.Header
	if u.size >= 0 && header.ObjectSize != u.size {
		return objectid.ID{}, fmt.Errorf("body has %d bytes, expected %d", header.ObjectSize, u.size)
	}
	if err := cmp.Or(u.content.VerifyBody(header.ObjectChecksum), u.checkClient()); err != nil {
		return objectid.ID{}, err
	}
	if header.MediaCode = u.mediaCode; len(u.content.Binding) > 0 {
		if err := builder.SetAttribute(needle.AttributeBinding, u.content.Binding); err != nil {
			return objectid.ID{}, err
		}
	}
	receipt, err := u.appendNeedle(builder)
	if err != nil {
		return objectid.ID{}, err
	}
	u.stored = append(u.stored, receipt.Needle)
	header.Key = receipt.Needle
	return receipt.Signer.Sign(objectid.FromHeader(*header)), nil
}

func (u *Upload) checkClient() error {
	if u.content.IsAbandoned() {
		return ErrAbandoned
	}
	return nil
}

func (u *Upload) appendNeedle(builder *needle.RecordBuilder) (receipt writer.Receipt, err error) {
	defer panics.Recover("request", &err)
	if builder.Header.ExpiresUnix, err = u.getExpiry(); err != nil {
		return receipt, err
	}
	builder.Header.Tenant = u.Tenant
	builder.Header.UploadUnixMilli = u.service.ExpiryClock.GetUploadTime().UnixMilli()
	ctx, cancel := u.newAppendContext(builder.Header.ExpiresUnix)
	defer cancel()
	if receipt, err = u.appendWithLedger(u.addOffer(ctx, builder.Header), builder); err != nil {
		if _, expiryErr := u.getExpiry(); errors.Is(expiryErr, ErrExpiredDuringUpload) {
			err = expiryErr
		}
	}
	return receipt, err
}

func (u *Upload) addOffer(ctx context.Context, header needle.Header) context.Context {
	if u.content.Offer == nil || header.Kind != needle.KindObject || header.ExpiresUnix != 0 {
		return ctx
	}
	id := objectid.FromHeader(header)
	return writer.WithOffer(ctx, func(receipt writer.Receipt, remote protocol.RemoteAppend) <-chan bool {
		id.Needle, u.wasOffered = receipt.Needle, true
		return u.content.Offer(receipt.Signer.Sign(id), remote)
	})
}
