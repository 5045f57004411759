package s3

import (
	"cmp"
	"strconv"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
)

func (r *request) parsePartNumber() (int, error) {
	number, err := strconv.Atoi(r.query["partNumber"])
	if err != nil || number < 1 || number > names.MaxPartNumber {
		return 0, newInvalidArgument("partNumber is %q, expected 1 to %d", r.query["partNumber"], names.MaxPartNumber)
	}
	return number, nil
}

func (r *request) createUpload() error {
	stored, metadataErr := r.parseMetadata()
	properties, propertiesErr := r.parseProperties()
	algorithm, err := parseChecksumAlgorithm(r.header[headerChecksumAlgorithm])
	checksumType := r.header[headerChecksumType]
	if algorithm != nil {
		checksumType, err = algorithm.selectType(checksumType)
		stored = stored.appendField(headerChecksumAlgorithm, algorithm.name).appendField(headerChecksumType, checksumType)
	} else if err == nil && checksumType != "" {
		err = newInvalidRequest("%s needs %s", headerChecksumType, headerChecksumAlgorithm)
	}
	if err := cmp.Or(metadataErr, propertiesErr, err); err != nil {
		return err
	}
	if properties, err = r.loadBucketForNewObject(properties); err != nil {
		return err
	}
	upload, err := r.named.CreateUpload(r.ctx, r.bucket, r.key, stored, properties)
	if err != nil {
		return err
	}
	if r.addAbortFields(upload); algorithm != nil {
		r.addField(headerChecksumAlgorithm, algorithm.name)
		r.addField(headerChecksumType, checksumType)
	}
	return r.respondXML("InitiateMultipartUploadResult", struct {
		Bucket   string
		Key      keyText
		UploadID string `xml:"UploadId"`
	}{r.bucketName, keyText(r.key), upload.ID})
}

func (r *request) loadUpload() (names.Upload, error) {
	if err := r.loadBucket(); err != nil {
		return names.Upload{}, err
	}
	return r.named.GetUpload(r.ctx, r.bucket, r.key, r.query["uploadId"])
}

// getUploadAlgorithm returns the checksum algorithm that every part of upload has, or nil.
func getUploadAlgorithm(upload names.Upload) (*checksumAlgorithm, error) {
	return parseChecksumAlgorithm(attributes(upload.Attributes).getValue(headerChecksumAlgorithm))
}

func (r *request) preparePart(content *payload) error {
	number, err := r.parsePartNumber()
	if err != nil {
		return err
	}
	upload, err := r.loadUpload()
	if err != nil {
		return err
	}
	switch algorithm, err := getUploadAlgorithm(upload); {
	case err != nil:
		return err
	case algorithm != nil && content.checksum.algorithm == nil:
		content.checksum.algorithm, content.checksumState = algorithm, algorithm.newHash()
	case algorithm != nil && content.checksum.algorithm != algorithm:
		return newInvalidRequest("the part has a %s checksum, but its upload uses %s", content.checksum.algorithm.name, algorithm.name)
	}
	r.upload = preparedUpload{content: content, size: content.size, uploadID: upload.ID, partNumber: number, bind: func(id objectid.ID) error {
		part := names.Part{Number: number, ID: id, ETag: content.getETag(), Attributes: attributes{}.appendChecksum(content.checksum), ModifiedAt: r.upload.storedAt}
		return r.named.PutPart(r.ctx, r.bucket, r.key, upload.ID, part)
	}}
	return nil
}

func (r *request) abortUpload() error {
	if err := r.loadBucket(); err != nil {
		return err
	}
	return r.respondNoContent(r.named.AbortUpload(r.ctx, r.bucket, r.key, r.query["uploadId"]))
}

type listedUpload struct {
	Key                             keyText
	UploadID                        string `xml:"UploadId"`
	Initiator, Owner                *owner
	StorageClass, Initiated         string
	ChecksumAlgorithm, ChecksumType string `xml:",omitempty"`
}

func (r *request) describeUpload(upload names.Upload) listedUpload {
	stored, tenant := attributes(upload.Attributes), newOwner(r.bucket.Tenant)
	return listedUpload{
		Key: r.encodeKey(upload.Name), UploadID: upload.ID, Initiator: tenant, Owner: tenant, StorageClass: formatStorageClass(upload.Properties), Initiated: formatTimestamp(upload.CreatedAt),
		ChecksumAlgorithm: stored.getValue(headerChecksumAlgorithm), ChecksumType: stored.getValue(headerChecksumType),
	}
}

func (r *request) listUploads() error {
	query, err := r.parseListQuery("max-uploads", r.query["key-marker"])
	if err != nil {
		return err
	}
	if query.After != "" {
		query.AfterUploadID = r.query["upload-id-marker"]
	}
	page, shared, err := fetchPage(r, query, listedUploadBytes, r.named.ListUploads)
	if err != nil {
		return err
	}
	uploads := make([]listedUpload, len(page.Items))
	for index, upload := range page.Items {
		uploads[index] = r.describeUpload(upload)
	}
	return r.respondXML("ListMultipartUploadsResult", struct {
		Bucket                   string
		KeyMarker, NextKeyMarker keyText
		UploadIDMarker           string `xml:"UploadIdMarker"`
		NextUploadIDMarker       string `xml:"NextUploadIdMarker"`
		MaxUploads               int
		listing
		Upload []listedUpload
	}{r.bucketName, r.encodeKey(query.After), r.encodeKey(page.NextAfter), query.AfterUploadID, page.NextAfterUploadID, query.Limit, shared, uploads})
}

type listedPart struct {
	PartNumber         int
	LastModified, ETag string
	Size               int64
	Checksum           *element
}

func (r *request) listParts() error {
	limit, limitErr := r.parseCount("max-parts", names.MaxPageSize)
	marker, markerErr := r.parseCount("part-number-marker", 0)
	if err := cmp.Or(limitErr, markerErr); err != nil {
		return err
	}
	upload, err := r.loadUpload()
	result := struct {
		Bucket string
		listedUpload
		PartNumberMarker, MaxParts int
		NextPartNumberMarker       int `xml:",omitempty"`
		IsTruncated                bool
		Part                       []listedPart
	}{Bucket: r.bucketName, listedUpload: r.describeUpload(upload), PartNumberMarker: marker, MaxParts: min(limit, names.MaxPageSize)}
	if err == nil {
		err = r.reserveMemory(result.MaxParts * listedPartBytes)
	}
	var parts []names.Part
	if err == nil && limit > 0 && marker < names.MaxPartNumber {
		parts, result.IsTruncated, err = r.named.ListParts(r.ctx, r.bucket, r.key, upload.ID, marker, result.MaxParts)
	}
	if err != nil {
		return err
	}
	for _, part := range parts {
		if result.IsTruncated { // some paginators end only when it is absent
			result.NextPartNumberMarker = part.Number
		}
		result.Part = append(result.Part, listedPart{part.Number, formatTimestamp(part.ModifiedAt), quoteETag(part.ETag), part.ID.Size, attributes(part.Attributes).getChecksum().toElement()})
	}
	r.addAbortFields(upload)
	return r.respondXML("ListPartsResult", result)
}
