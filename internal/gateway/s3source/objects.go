package s3source

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/mipic/haystore/internal/gateway/names"
)

const allUsersGroup = "http://acs.amazonaws.com/groups/global/AllUsers"

// GetObject returns the metadata of name. It reads one byte, because the 404 of a HEAD does not tell a key from a bucket.
func (c *Client) GetObject(ctx context.Context, name string) (names.Object, error) {
	object, content, err := c.openObject(ctx, name, new("bytes=0-0"))
	if err == nil {
		content.drainAndClose()
	}
	return object, err
}

// OpenObject is GetObject with the whole content, which the caller must close.
func (c *Client) OpenObject(ctx context.Context, name string) (names.Object, *Content, error) {
	return c.openObject(ctx, name, nil)
}

func (c *Client) openObject(ctx context.Context, name string, byteRange *string) (object names.Object, _ *Content, _ error) {
	content := &Content{client: c, ctx: ctx, name: name}
	output, err := content.sendRequest(s3.GetObjectInput{Range: byteRange})
	if status, _ := getResponse(err); status == http.StatusRequestedRangeNotSatisfiable && byteRange != nil { // it is empty
		output, err = content.sendRequest(s3.GetObjectInput{})
	}
	if status, code := getResponse(err); status == http.StatusNotFound && code == codeNoSuchKey {
		return object, nil, names.ErrObjectNotFound
	} else if err != nil {
		return object, nil, c.describeError(err)
	}
	start, size, err := getPosition(output)
	if err == nil && (start != 0 || byteRange == nil && size != *output.ContentLength || unquoteETag(output.ETag) == "" || output.LastModified == nil) {
		err = newError(false, "answered a read without an ETag or Last-Modified, or with another range")
	}
	if err == nil {
		object = names.Object{Name: name, Size: size, ETag: unquoteETag(output.ETag), Attributes: encodeAttributes(output), ModifiedAt: *output.LastModified, Source: &c.source}
		object.Properties, err = c.fetchProperties(ctx, name, output)
	}
	if err != nil {
		content.Close()
		return names.Object{}, nil, err
	}
	content.etag, content.end = object.ETag, size
	content.selectDigest(output)
	return object, content, nil
}

// getPosition returns the offset of a response's first byte, and the object's size.
func getPosition(output *s3.GetObjectOutput) (start, size int64, _ error) {
	if output.ContentLength == nil || *output.ContentLength < 0 {
		return 0, 0, newError(false, "answered a read without Content-Length")
	} else if output.ContentRange == nil {
		return 0, *output.ContentLength, nil
	}
	var last int64
	if _, err := fmt.Sscanf(*output.ContentRange, "bytes %d-%d/%d", &start, &last, &size); err != nil || size < 0 {
		return 0, 0, newError(false, "answered a read with an invalid Content-Range")
	}
	return start, size, nil
}

func unquoteETag(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }

// convertStorageClass returns the default for a class that a PUT would not store either.
func convertStorageClass(class string) string {
	if slices.Contains(names.StorageClasses, class) {
		return class
	}
	return ""
}

// encodeAttributes returns the stored headers, user metadata and checksums, as a PUT with them would store them.
func encodeAttributes(output *s3.GetObjectOutput) (attributes []byte) {
	fields := map[string]string{}
	for name, value := range output.Metadata {
		fields["x-amz-meta-"+strings.ToLower(name)] = value
	}
	for name, value := range map[string]*string{
		"cache-control": output.CacheControl, "content-disposition": output.ContentDisposition, "content-encoding": output.ContentEncoding,
		"content-language": output.ContentLanguage, "content-type": output.ContentType, "expires": output.ExpiresString,
	} {
		if text := aws.ToString(value); text != "" && text != names.CopyableDefaultCacheControl {
			fields[name] = text
		}
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		attributes = fmt.Appendf(attributes, "%s:%s\n", name, fields[name])
	}
	checksums := map[string]*string{
		"crc32": output.ChecksumCRC32, "crc32c": output.ChecksumCRC32C, "crc64nvme": output.ChecksumCRC64NVME, "sha1": output.ChecksumSHA1, "sha256": output.ChecksumSHA256,
	}
	for _, algorithm := range slices.Sorted(maps.Keys(checksums)) {
		if value := aws.ToString(checksums[algorithm]); value != "" && output.ContentRange == nil {
			return fmt.Appendf(attributes, "x-amz-checksum-%s:%s\n", algorithm, value)
		}
	}
	return attributes
}

// fetchProperties asks for the tags only if output announces some.
func (c *Client) fetchProperties(ctx context.Context, name string, output *s3.GetObjectOutput) (names.Properties, error) {
	properties := names.Properties{StorageClass: convertStorageClass(string(output.StorageClass))}
	ctx, cancel := context.WithTimeout(ctx, getPriority(ctx).callTimeout)
	defer cancel()
	if aws.ToInt32(output.TagCount) > 0 {
		tagging, err := c.api.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &c.source.Bucket, Key: &name})
		if err != nil {
			return properties, c.describeError(err)
		}
		for _, tag := range tagging.TagSet {
			properties.Tags = append(properties.Tags, names.Tag{Key: aws.ToString(tag.Key), Value: aws.ToString(tag.Value)})
		}
		slices.SortFunc(properties.Tags, func(left, right names.Tag) int { return cmp.Compare(left.Key, right.Key) })
	}
	if c.source.KeepsPublicACLs {
		acl, err := c.api.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: &c.source.Bucket, Key: &name})
		if err != nil {
			return properties, c.describeError(err)
		} else if slices.ContainsFunc(acl.Grants, isPublicRead) {
			properties.ACL = names.PublicACL
		}
	}
	return properties, nil
}

func isPublicRead(grant types.Grant) bool {
	return grant.Grantee != nil && aws.ToString(grant.Grantee.URI) == allUsersGroup && (grant.Permission == types.PermissionRead || grant.Permission == types.PermissionFullControl)
}
