package s3source

import (
	"context"
	"net/url"
	"strings"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/mipic/haystore/internal/gateway/names"
)

// ListObjects returns a page in the source's order, which has at least one entry if it is truncated. The objects have only
// what a listing shows.
func (c *Client) ListObjects(ctx context.Context, query names.ListQuery) (page names.Page[names.Object], _ error) {
	ctx, cancel := context.WithTimeout(ctx, getPriority(ctx).callTimeout)
	defer cancel()
	input := s3.ListObjectsV2Input{
		Bucket: &c.source.Bucket, Prefix: omitEmpty(query.Prefix), Delimiter: omitEmpty(query.Delimiter), StartAfter: omitEmpty(query.After),
		MaxKeys: new(int32(query.Limit)), EncodingType: types.EncodingTypeUrl,
	}
	for {
		output, err := c.api.ListObjectsV2(ctx, &input)
		if err != nil {
			return page, c.describeError(err)
		} else if output.IsTruncated == nil { // any XML document would otherwise count as an empty listing
			return page, newError(false, "answered a listing without IsTruncated")
		}
		if page, err = c.convertPage(query, output); err != nil || !page.IsTruncated || page.NextAfter != "" {
			return page, err
		} else if input.ContinuationToken = output.NextContinuationToken; aws.ToString(input.ContinuationToken) == "" {
			return page, newError(false, "answered a truncated listing without an entry or a token")
		}
	}
}

func omitEmpty(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}

// convertPage omits the common prefix that contains query.After, which servers treat differently.
func (c *Client) convertPage(query names.ListQuery, output *s3.ListObjectsV2Output) (page names.Page[names.Object], err error) {
	decodeName := func(encoded *string) string {
		name, decodingErr := aws.ToString(encoded), error(nil)
		if output.EncodingType == types.EncodingTypeUrl {
			name, decodingErr = url.QueryUnescape(name)
		}
		if decodingErr != nil || name == "" || !utf8.ValidString(name) || !strings.HasPrefix(name, query.Prefix) {
			err = newError(true, "listed the key %.100q, expected UTF-8 with the prefix %.100q", c.removeCredentials(name), query.Prefix)
		}
		return name
	}
	for _, listed := range output.Contents {
		object := names.Object{
			Name: decodeName(listed.Key), Size: aws.ToInt64(listed.Size), ETag: unquoteETag(listed.ETag), ModifiedAt: aws.ToTime(listed.LastModified), Source: &c.source,
		}
		if object.StorageClass = convertStorageClass(string(listed.StorageClass)); object.Name != query.After {
			page.Items, page.NextAfter = append(page.Items, object), object.Name
		}
	}
	for _, listed := range output.CommonPrefixes {
		if prefix := decodeName(listed.Prefix); !strings.HasPrefix(query.After, prefix) {
			page.CommonPrefixes, page.NextAfter = append(page.CommonPrefixes, prefix), max(page.NextAfter, prefix)
		}
	}
	page.IsTruncated = *output.IsTruncated
	return page, err
}
