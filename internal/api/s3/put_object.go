package s3

import (
	"cmp"
	"context"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
)

// maxPutBytes is S3's limit on one request's content.
const maxPutBytes = 5 << 30

// preparedUpload is content whose request has passed every check that needs no body.
type preparedUpload struct {
	content *payload
	// size is negative if it is unknown.
	size int64
	// bind writes the row, once content has been read. It gets a zero ID for empty content.
	bind     func(objectid.ID) error
	storedAt time.Time
	// uploadID and partNumber are set if bind writes a part.
	uploadID   string
	partNumber int
	// object is what bind has tried to write, unless that was a part.
	object *names.Object
}

// prepareUpload sets upload for PutObject or UploadPart. It may be repeated after a success.
func (r *request) prepareUpload() error {
	if r.upload.bind != nil {
		return nil
	}
	if !r.hasHeader("content-length") && r.body.DeclaredSize == 0 {
		r.http.SetConnectionClose() // a body may follow
		return newError(fasthttp.StatusLengthRequired, "MissingContentLength", "an upload needs Content-Length or chunked transfer encoding")
	}
	content, err := r.openPayload(min(int64(r.server.Config.MaxObjectSize), maxPutBytes))
	if err = cmp.Or(err, frontend.CheckBodyIsWhole(&r.http.Request.Header)); err != nil {
		return err
	}
	if err := r.checkQuota(content.size); err != nil {
		return err
	}
	if r.hasParameter("uploadId") {
		return r.preparePart(content)
	}
	return r.preparePut(content)
}

// objectWrite is what a request says about its object, besides the content.
type objectWrite struct {
	metadata   attributes
	properties names.Properties
	condition  names.Condition
}

func (r *request) parseObjectWrite() (objectWrite, error) {
	metadata, metadataErr := r.parseMetadata()
	properties, propertiesErr := r.parseProperties()
	condition, conditionErr := r.parseWriteCondition()
	return objectWrite{metadata, properties, condition}, cmp.Or(metadataErr, propertiesErr, conditionErr)
}

func (r *request) preparePut(content *payload) error {
	write, err := r.parseObjectWrite()
	if err != nil {
		return err
	}
	return r.prepareObject(content, write)
}

// loadBucketForNewObject returns the result of authorizeProperties.
func (r *request) loadBucketForNewObject(requested names.Properties) (names.Properties, error) {
	if err := r.loadBucket(); err != nil {
		return requested, err
	}
	return r.authorizeProperties(requested)
}

func (r *request) prepareObject(content *payload, write objectWrite) (err error) {
	if write.properties, err = r.loadBucketForNewObject(write.properties); err != nil {
		return err
	}
	r.upload = preparedUpload{content: content, size: content.size, bind: func(id objectid.ID) error { return r.bindObject(id, write) }}
	return nil
}

// bindObject writes the row of the prepared content. write has a result of authorizeProperties.
func (r *request) bindObject(id objectid.ID, write objectWrite) error {
	content := r.upload.content
	object := names.Object{
		Name: r.key, Size: id.Size, ETag: content.getETag(), Attributes: write.metadata.appendChecksum(content.checksum), Properties: write.properties, ModifiedAt: r.upload.storedAt,
	}
	if id.Size > 0 {
		object.IDs = []objectid.ID{id}
	}
	r.upload.object = &object
	return r.named.PutObject(r.ctx, r.bucket, object, write.condition)
}

// storeBody serves PutObject and UploadPart.
func (r *request) storeBody() error {
	if err := r.prepareUpload(); err != nil {
		return err
	}
	if err := r.commitUpload(); err != nil {
		return err
	}
	r.addField(fasthttp.HeaderETag, quoteETag(r.upload.content.getETag()))
	r.addChecksumFields(r.upload.content.checksum)
	return nil
}

// commitUpload returns once the prepared content and its row are durable in both sites.
func (r *request) commitUpload() error {
	if err := cmp.Or(checkSize(r.upload.size, maxPutBytes), r.checkQuota(r.upload.size), r.server.CheckLink()); err != nil {
		return err
	}
	upload, err := r.server.AdmitUpload(r.http, r.credential.Grant, r.upload.size)
	if err != nil {
		return err
	}
	upload.Tenant = r.credential.TenantID
	r.upload.content.checkFinalSize = func(size int64) error {
		if err := r.checkCredential(); err != nil || r.upload.size >= 0 {
			return err
		}
		return r.checkQuota(size)
	}
	r.conn.BeginUpload(upload.GetFailure)
	target := names.Target{BucketName: r.bucket.Name, Name: r.key, UploadID: r.upload.uploadID, PartNumber: r.upload.partNumber}
	requestCtx := r.ctx
	err = r.named.StoreAndOffer(requestCtx, upload, target, r.upload.content, r.conn.IsClientGone, func(ctx context.Context, id objectid.ID) error {
		r.ctx = ctx
		defer func() { r.ctx = requestCtx }()
		r.loggedIDs, r.upload.storedAt = []objectid.ID{id}, r.server.Objects.ExpiryClock.GetUploadTime()
		return r.upload.bind(id)
	})
	r.conn.BeginUpload(r.server.Link.CheckLink) // for skipping the rest of a refused body
	if err == nil {
		r.server.RecordUploadBytes(r.http, r.upload.content.readBytes)
		if r.upload.object != nil {
			r.addExpirationField(*r.upload.object)
		}
	}
	return r.explainWriteError(err)
}
