package migration

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/latency/requesttrace"
)

const (
	// maxSourceCalls bounds the copies that wait for the source's header.
	maxSourceCalls      = 128
	maxReadCopies       = 16
	maxQueuedReadCopies = 1024
	// maxReadCopyBytes leaves larger objects to the backfill, since each gateway that serves a range would copy all of one.
	maxReadCopyBytes = 64 << 20
	readCopyTimeout  = 5 * time.Minute
)

// errListingDiffers keeps a backfill from replacing a copy in every pass.
var errListingDiffers = errors.New("the source's listing and its read differ in ETag or size")

// CopyObject stores the source's object, unless name has been written meanwhile. It runs at the priority of ctx.
func (s *Service) CopyObject(ctx context.Context, bucket names.Bucket, name string) error {
	source, err := s.OpenSource(bucket.Source)
	if err != nil {
		return err
	}
	page, err := source.ListObjects(ctx, names.ListQuery{Prefix: name, Limit: 1}) // only a listing has the milliseconds
	if err != nil {
		return err
	}
	listed := names.Object{Name: name}
	if len(page.Items) > 0 && page.Items[0].Name == name {
		listed = page.Items[0]
	}
	if err := s.copyListedObject(ctx, &binder{table: s.table, bucket: bucket}, Copy{Object: listed}); !errors.Is(err, names.ErrPreconditionFailed) {
		return err
	}
	return nil
}

// copyListedObject needs only the Name of requested.Object.
func (s *Service) copyListedObject(ctx context.Context, rows *binder, requested Copy) error {
	bucket, listed := rows.bucket, requested.Object
	source, err := s.OpenSource(bucket.Source)
	if err != nil {
		return err
	}
	tenant, err := s.Tenants.FindTenant(bucket.Tenant)
	if err == nil {
		err = s.Tenants.CheckQuota(tenant.ID, listed.Size)
	}
	if err != nil {
		return err
	}
	var ticket admission.Ticket
	if requesttrace.IsBatch(ctx) {
		if ticket, err = s.Scheduler.Admit(admission.Batch, admission.WriteCost, 0); err != nil {
			return err
		}
	}
	return s.Named.RunWrite(ctx, func(ctx context.Context) error {
		if err := s.sourceCalls.Acquire(ctx, 1); err != nil {
			return err
		}
		object, content, err := source.OpenObject(ctx, listed.Name)
		if s.sourceCalls.Release(1); err != nil {
			return err
		}
		defer content.Close()
		switch {
		case listed.ETag != "" && (listed.ETag != object.ETag || listed.Size != object.Size):
			return errListingDiffers
		case object.Size > names.MaxPartNumber*s.MaxPartSize:
			return fmt.Errorf("%w: the object has %d bytes, expected at most %d times gateway.max_object_size", names.ErrInvalidArgument, object.Size, names.MaxPartNumber)
		case listed.ModifiedAt.Unix() == object.ModifiedAt.Unix():
			object.ModifiedAt = listed.ModifiedAt
		}
		return s.storeParts(ctx, tenant.ID, names.Target{BucketName: bucket.Name, Name: object.Name}, &chargedReader{content, ticket}, object.Size, nil, func(ids []objectid.ID) error {
			object.IDs = ids
			return rows.bindCopy(ctx, Copy{object, requested.Outdated})
		})
	})
}

// storeParts stores the remaining size bytes of content, and calls bind with ids and theirs. Each part's upload
// encloses the later ones, so that all share the outcome of bind.
func (s *Service) storeParts(ctx context.Context, tenant cluster.TenantID, target names.Target, content io.Reader, size int64, ids []objectid.ID, bind func([]objectid.ID) error) error {
	if size == 0 {
		return bind(ids)
	}
	partSize, isStored := min(size, s.MaxPartSize), false
	upload, err := s.Named.Objects.AdmitUpload(ctx, partSize, 0)
	if err == nil {
		upload.Tenant = tenant
		err = s.Named.StoreAndBind(ctx, upload, target, io.LimitReader(content, partSize), func() bool { return ctx.Err() != nil }, func(id objectid.ID) error {
			isStored = true
			return s.storeParts(ctx, tenant, target, content, size-partSize, append(ids, id), bind)
		})
	}
	if !isStored {
		return names.NewUnsentWriteError(err) // discards the earlier parts
	}
	return err
}

// chargedReader counts the bytes of a copy against the share of its class.
type chargedReader struct {
	io.Reader
	ticket admission.Ticket
}

func (r *chargedReader) Read(destination []byte) (int, error) {
	r.ticket.WaitForShare()
	count, err := r.Reader.Read(destination)
	r.ticket.ChargeBytes(count)
	return count, err
}

type readCopyKey struct {
	bucketID uint64
	name     string
}

type readCopy struct {
	bucket names.Bucket
	name   string
}

// RequestCopy stores an uncopied object that a client has read, in the background. It does nothing during an outage of
// the link, or while too many are queued.
func (s *Service) RequestCopy(bucket names.Bucket, object names.Object) {
	if object.Size > maxReadCopyBytes || s.Named.Link.GetOutage() != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if key := (readCopyKey{bucket.ID, object.Name}); !s.isQueued[key] && len(s.isQueued) < maxQueuedReadCopies {
		s.isQueued[key] = true
		s.readCopies <- readCopy{bucket, object.Name}
	}
}

func (s *Service) runReadCopies(ctx context.Context) {
	var copies sync.WaitGroup
	defer copies.Wait()
	for permits := semaphore.NewWeighted(maxReadCopies); permits.Acquire(ctx, 1) == nil; {
		select {
		case <-ctx.Done():
		case request := <-s.readCopies:
			copies.Go(func() {
				defer permits.Release(1)
				s.runReadCopy(ctx, request)
			})
		}
	}
}

func (s *Service) runReadCopy(ctx context.Context, request readCopy) {
	ctx, cancel := requesttrace.NewBatchContext(ctx)
	defer cancel()
	defer time.AfterFunc(readCopyTimeout, cancel).Stop()
	state, err := s.Client.GetKeyState(ctx, request.bucket, request.name)
	if state == names.Unwritten {
		err = s.CopyObject(ctx, request.bucket, request.name)
	}
	if err != nil {
		s.Logger.Debug("a key that was read stays uncopied", "bucket", request.bucket.Name, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.isQueued, readCopyKey{request.bucket.ID, request.name})
}
