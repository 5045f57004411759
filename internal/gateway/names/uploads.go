package names

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// CreateUpload implements Table.
func (c *Client) CreateUpload(ctx context.Context, bucket Bucket, name string, attributes []byte, properties Properties) (Upload, error) {
	if err := cmp.Or(checkName(name, MaxNameBytes), checkMetadata("", attributes), checkTags(properties.Tags)); err != nil {
		return Upload{}, err
	}
	now := c.getTime()
	upload := Upload{Name: name, ID: fmt.Sprintf("%016x%016x", uint64(now.UnixNano()), rand.Uint64()), Attributes: attributes, Properties: properties, CreatedAt: time.UnixMilli(now.UnixMilli())}
	row := protocol.TableRow{Key: makeUploadKey(bucket, name, upload.ID), Value: encodeValue(newRowValue(now, attributes, properties))}
	t := newTransaction(bucket, name, row)
	t.UploadGroup = newUploadGroup(bucket, name)
	return upload, c.commitTransaction(ctx, bucket, t)
}

// GetUpload implements Table.
func (c *Client) GetUpload(ctx context.Context, bucket Bucket, name, uploadID string) (Upload, error) {
	row, err := c.readRow(ctx, makeObjectKey(bucket.Name, name), makeUploadKey(bucket, name, uploadID))
	if err != nil {
		return Upload{}, err
	}
	return decodeUpload(name, uploadID, row)
}

// getPartTag is empty for an empty part.
func getPartTag(part Part) string {
	if part.ID == (objectid.ID{}) {
		return ""
	}
	return part.ID.String()
}

func newUploadCondition(bucket Bucket, name, uploadID string) protocol.TableCondition {
	return protocol.TableCondition{Kind: protocol.RowExists, Key: makeUploadKey(bucket, name, uploadID)}
}

// PutPart implements Table.
func (c *Client) PutPart(ctx context.Context, bucket Bucket, name, uploadID string, part Part) error {
	if err := cmp.Or(checkRange("the part number", part.Number, 1, MaxPartNumber), checkMetadata(part.ETag, part.Attributes)); err != nil {
		return err
	}
	row := protocol.TableRow{Key: makePartKey(uploadID, part.Number), Tag: getPartTag(part)}
	row.Value = encodeValue(rowValue{UnixMilli: part.ModifiedAt.UnixMilli(), Attributes: part.Attributes, ETag: part.ETag})
	if row.Tag != "" {
		row.ObjectIDs = []string{row.Tag}
	}
	t := newTransaction(bucket, name, row)
	t.GuardKey = makeObjectKey(bucket.Name, name)
	t.addCondition(newUploadCondition(bucket, name, uploadID), ErrUploadNotFound)
	return c.commitTransaction(ctx, bucket, t)
}

// ListParts implements Table. It reads the upload last, so that a concurrent completion does not look like missing parts.
func (c *Client) ListParts(ctx context.Context, bucket Bucket, name, uploadID string, afterNumber, limit int) (parts []Part, isTruncated bool, _ error) {
	if len(uploadID) != uploadIDLength {
		return nil, false, ErrUploadNotFound
	}
	if err := checkRange("the limit", limit, 1, MaxPartNumber); err != nil {
		return nil, false, err
	}
	scan := protocol.TableScan{Prefix: makePartPrefix(uploadID), Start: makePartKey(uploadID, min(max(afterNumber, 0), MaxPartNumber)+1), Limit: limit}
	rows, isTruncated, err := c.collectRows(ctx, makeObjectKey(bucket.Name, name), scan, true)
	if err == nil {
		_, err = c.GetUpload(ctx, bucket, name, uploadID)
	}
	if err != nil {
		return nil, false, err
	}
	for _, row := range rows {
		part, err := decodePart(row)
		if err != nil {
			return nil, false, err
		}
		parts = append(parts, part)
	}
	return parts, isTruncated, nil
}

func decodePart(row protocol.TableRow) (Part, error) {
	value, valueErr := decodeValue(row)
	ids, idErr := parseObjectIDs(row)
	part := Part{Number: int(binary.BigEndian.Uint16(row.Key[len(row.Key)-2:])), ETag: value.ETag, Attributes: value.Attributes, ModifiedAt: time.UnixMilli(value.UnixMilli)}
	if len(ids) > 0 {
		part.ID = ids[0]
	}
	return part, errors.Join(valueErr, idErr)
}

// CompleteUpload implements Table.
func (c *Client) CompleteUpload(ctx context.Context, bucket Bucket, uploadID string, object Object, parts []Part, condition Condition) error {
	if len(uploadID) != uploadIDLength {
		return ErrUploadNotFound
	}
	uploadCondition := newUploadCondition(bucket, object.Name, uploadID)
	t := newTransaction(bucket, object.Name, protocol.TableRow{Key: uploadCondition.Key, IsDeleted: true})
	t.addCondition(uploadCondition, ErrUploadNotFound)
	object.IDs, object.Size = nil, 0
	previousNumber := 0
	for _, part := range parts {
		if err := checkRange("the part number", part.Number, previousNumber+1, MaxPartNumber); err != nil {
			return err
		}
		tag := getPartTag(part)
		t.addCondition(protocol.TableCondition{Kind: protocol.TagEquals, Key: makePartKey(uploadID, part.Number), Tag: tag}, ErrPartMismatch)
		if previousNumber = part.Number; tag != "" {
			object.IDs, object.Size = append(object.IDs, part.ID), object.Size+part.ID.Size
		}
	}
	if err := checkObject(object); err != nil {
		return err
	}
	row := encodeObject(bucket, object)
	t.Rows, t.DeletePrefix, t.GuardKey = append(t.Rows, row), makePartPrefix(uploadID), row.Key
	t.UploadGroup = newUploadGroup(bucket, object.Name)
	t.addObjectCondition(row.Key, condition)
	return c.commitTransaction(ctx, bucket, t)
}

// AbortUpload implements Table.
func (c *Client) AbortUpload(ctx context.Context, bucket Bucket, name, uploadID string) error {
	_, err := c.RemoveUpload(ctx, bucket, name, uploadID)
	return err
}

func newAbort(bucket Bucket, name, uploadID string) *transaction {
	condition := newUploadCondition(bucket, name, uploadID)
	t := newTransaction(bucket, name, protocol.TableRow{Key: condition.Key, IsDeleted: true})
	t.GuardKey, t.DeletePrefix, t.UploadGroup = makeObjectKey(bucket.Name, name), makePartPrefix(uploadID), newUploadGroup(bucket, name)
	t.ignoresFence = true
	t.addCondition(condition, ErrUploadNotFound)
	return t
}

// RemoveUpload implements Table.
func (c *Client) RemoveUpload(ctx context.Context, bucket Bucket, name, uploadID string) (partIDs []objectid.ID, _ error) {
	t := newAbort(bucket, name, uploadID)
	outcome, err := c.sendTransaction(ctx, bucket, t)
	if t.refusal != nil {
		return nil, t.refusal
	}
	for _, link := range outcome.RepeatLinks {
		if id, err := objectid.Parse(link.CopyID); err == nil && link.Object == metadata.NewGroupKey(metadata.ContentGroupVolume, id.Checksum) {
			partIDs = append(partIDs, id)
		}
	}
	return partIDs, err
}

// abortUploadPage aborts the uploads that query selects, and returns the query of the next page.
func (c *Client) abortUploadPage(ctx context.Context, bucket Bucket, query ListQuery) (next ListQuery, hasMore bool, _ error) {
	page, err := c.ListUploads(ctx, bucket, query)
	if err != nil {
		return query, false, err
	}
	query.After, query.AfterUploadID = page.NextAfter, page.NextAfterUploadID
	return query, page.IsTruncated, c.AbortUploads(ctx, bucket, page.Items)
}

// AbortUploads implements Table.
func (c *Client) AbortUploads(ctx context.Context, bucket Bucket, uploads []Upload) error {
	var aborts []*transaction
	for _, upload := range uploads {
		aborts = append(aborts, newAbort(bucket, upload.Name, upload.ID))
	}
	return c.commitBatch(ctx, bucket, aborts)
}
