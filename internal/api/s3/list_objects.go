package s3

import (
	"cmp"
	"context"
	"encoding/base64"
	"unicode/utf8"

	"github.com/mipic/haystore/internal/gateway/names"
)

// listing has the elements that all listings of a bucket share.
type listing struct {
	Prefix         keyText
	Delimiter      keyText `xml:",omitempty"`
	EncodingType   string  `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix
}

type commonPrefix struct{ Prefix keyText }

// encodeKey applies the request's encoding-type.
func (r *request) encodeKey(key string) keyText {
	if r.query["encoding-type"] != "" {
		return keyText(escapePath(key))
	}
	return keyText(key)
}

// parseListQuery takes the name of the parameter with the page size, and the position after which the page starts.
func (r *request) parseListQuery(limitName, after string) (names.ListQuery, error) {
	limit, err := r.parseCount(limitName, names.MaxPageSize)
	query := names.ListQuery{Prefix: r.query["prefix"], Delimiter: r.query["delimiter"], After: after, Limit: min(limit, names.MaxPageSize)}
	if encoding := r.query["encoding-type"]; encoding != "" && encoding != "url" {
		return query, newInvalidArgument("encoding-type is %q, expected url", encoding)
	}
	if !utf8.ValidString(after) {
		return query, newInvalidArgument("the start of the listing is not UTF-8")
	}
	return query, err
}

// fetchPage authorizes a listing, and returns its page with the shared elements. It reserves itemBytes for each item.
func fetchPage[Item any](
	r *request, query names.ListQuery, itemBytes int, listItems func(context.Context, names.Bucket, names.ListQuery) (names.Page[Item], error),
) (page names.Page[Item], shared listing, err error) {
	if err = r.loadListableBucket(); err == nil {
		err = r.reserveMemory(query.Limit * itemBytes)
	}
	if err == nil && query.Limit > 0 {
		page, err = listItems(r.ctx, r.bucket, query)
	}
	shared = listing{Prefix: r.encodeKey(query.Prefix), Delimiter: r.encodeKey(query.Delimiter), EncodingType: r.query["encoding-type"], IsTruncated: page.IsTruncated}
	for _, prefix := range page.CommonPrefixes {
		shared.CommonPrefixes = append(shared.CommonPrefixes, commonPrefix{r.encodeKey(prefix)})
	}
	return page, shared, err
}

type listedObject struct {
	Key                              keyText
	VersionID                        string `xml:"VersionId,omitempty"`
	IsLatest                         bool   `xml:",omitempty"`
	LastModified, ETag, StorageClass string
	Size                             int64
	Owner                            *owner
}

// objectListing has the elements that the listings of objects share.
type objectListing struct {
	Name    string
	MaxKeys int
	listing
	Contents []listedObject
	// nextAfter is empty on the last page.
	nextAfter string
}

func (r *request) listObjects(after string, withOwner bool) (objectListing, error) {
	query, err := r.parseListQuery("max-keys", after)
	if err != nil {
		return objectListing{}, err
	}
	page, shared, err := fetchPage(r, query, listedObjectBytes, r.named.ListObjects)
	result := objectListing{Name: r.bucketName, MaxKeys: query.Limit, listing: shared}
	for _, object := range page.Items {
		listed := listedObject{Key: r.encodeKey(object.Name), LastModified: formatTimestamp(object.ModifiedAt), ETag: quoteETag(object.ETag), StorageClass: formatStorageClass(object.Properties), Size: object.Size}
		if withOwner {
			listed.Owner = newOwner(r.bucket.Tenant)
		}
		result.Contents = append(result.Contents, listed)
	}
	if page.IsTruncated {
		result.nextAfter = page.NextAfter
	}
	return result, err
}

func (r *request) listObjectsV1() error {
	result, err := r.listObjects(r.query["marker"], true)
	if err != nil {
		return err
	}
	return r.respondXML("ListBucketResult", struct {
		objectListing
		Marker     keyText
		NextMarker keyText `xml:",omitempty"`
	}{result, r.encodeKey(r.query["marker"]), r.encodeKey(result.nextAfter)})
}

func (r *request) listObjectsV2() error {
	after, token := r.query["start-after"], r.query["continuation-token"]
	position, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return newInvalidArgument("continuation-token is not the NextContinuationToken of a listing")
	}
	result, err := r.listObjects(cmp.Or(string(position), after), r.query["fetch-owner"] == "true")
	if err != nil {
		return err
	}
	var echoedToken *string
	if r.hasParameter("continuation-token") {
		echoedToken = &token
	}
	return r.respondXML("ListBucketResult", struct {
		objectListing
		KeyCount              int
		ContinuationToken     *string
		NextContinuationToken string  `xml:",omitempty"`
		StartAfter            keyText `xml:",omitempty"`
	}{result, len(result.Contents) + len(result.CommonPrefixes), echoedToken, base64.RawURLEncoding.EncodeToString([]byte(result.nextAfter)), r.encodeKey(after)})
}

// listObjectVersions answers as S3 does for a bucket without versioning. Tools use it to empty a bucket.
func (r *request) listObjectVersions() error {
	result, err := r.listObjects(r.query["key-marker"], true)
	if err = cmp.Or(err, checkVersionID(r.query["version-id-marker"])); err != nil {
		return err
	}
	versions, nextVersion := result.Contents, ""
	for index := range versions {
		versions[index].VersionID, versions[index].IsLatest = nullVersion, true
	}
	if result.Contents = nil; result.IsTruncated {
		nextVersion = nullVersion
	}
	return r.respondXML("ListVersionsResult", struct {
		objectListing
		KeyMarker           keyText
		VersionIDMarker     string  `xml:"VersionIdMarker"`
		NextKeyMarker       keyText `xml:",omitempty"`
		NextVersionIDMarker string  `xml:"NextVersionIdMarker,omitempty"`
		Version             []listedObject
	}{result, r.encodeKey(r.query["key-marker"]), r.query["version-id-marker"], r.encodeKey(result.nextAfter), nextVersion, versions})
}
