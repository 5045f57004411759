package s3

import (
	"slices"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
)

// resource is what a request's path names.
type resource int

const (
	resourceService resource = iota
	resourceBucket
	resourceObject
)

const (
	// ownerScopes are needed to create, configure or delete a bucket, and to change an ACL.
	ownerScopes = auth.DefaultScopes
	// replaceScopes are needed to change an existing object.
	replaceScopes = auth.ScopeUpload | auth.ScopeDelete
)

// route is one S3 operation.
type route struct {
	method   string
	resource resource
	// subresource, unless empty, is the query parameter that selects the route.
	subresource string
	isCopy      bool
	scope       auth.Scope
	// mayBePublic means that serve decides on anonymous requests, by the bucket's settings.
	mayBePublic bool
	storesBody  bool
	// parameters and headers are those that serve honours, besides the common ones. A header that ends in "-" is a prefix.
	parameters, headers []string
	serve               func(*request) error
}

var (
	commonHeaders = append(listChecksumHeaders(), headerDate, headerContentSHA256, headerDecodedLength, headerTrailer, headerSDKChecksumAlgorithm,
		headerChecksumMode, headerExpectedOwner, "x-amz-user-agent", "x-amz-api-version", "x-amz-te", "x-amz-request-payer", headerCDNRequestID,
		"x-amz-bypass-governance-retention") // no object has a retention
	conditionHeaders = []string{"if-match", "if-none-match"}
	// The directives have no effect without a source, and s3fs sends one with its uploads. No object has annotations.
	objectHeaders = []string{
		metadataPrefix, headerACL, headerStorageClass, headerTagging, headerChecksumAlgorithm, headerChecksumType,
		headerMetadataDirective, headerTaggingDirective, "x-amz-object-annotation-directive",
	}
	sourceHeaders = []string{
		headerCopySource, headerCopySource + "-if-match", headerCopySource + "-if-none-match",
		headerCopySource + "-if-modified-since", headerCopySource + "-if-unmodified-since",
	}
	listParameters = []string{"prefix", "delimiter", "encoding-type"}
	// unsupportedObjectReads are subresources. A read of an object ignores any other unknown parameter, such as a cache buster.
	unsupportedObjectReads = []string{"attributes", "legal-hold", "retention", "torrent", "uploads", "annotation"}
)

// routes is searched in order, so a route without a subresource follows those with one.
var routes = []route{
	{method: "GET", resource: resourceObject, subresource: "uploadId", scope: auth.ScopeUpload, parameters: []string{"max-parts", "part-number-marker"}, serve: (*request).listParts},
	{method: "GET", resource: resourceObject, subresource: "acl", scope: auth.ScopeRead, serve: (*request).getObjectACL},
	{method: "GET", resource: resourceObject, subresource: "tagging", scope: auth.ScopeRead, serve: (*request).getObjectTagging},
	{method: "GET", resource: resourceObject, scope: auth.ScopeRead, mayBePublic: true, serve: (*request).getObject},
	{method: "HEAD", resource: resourceObject, scope: auth.ScopeRead, mayBePublic: true, serve: (*request).getObject},
	{
		method: "PUT", resource: resourceObject, subresource: "uploadId", scope: auth.ScopeUpload, storesBody: true,
		parameters: []string{"partNumber"}, headers: []string{headerChecksumAlgorithm, headerChecksumType}, serve: (*request).storeBody,
	},
	{
		method: "PUT", resource: resourceObject, subresource: "uploadId", isCopy: true, scope: auth.ScopeUpload | auth.ScopeRead,
		parameters: []string{"partNumber"}, headers: append([]string{headerCopyRange}, sourceHeaders...), serve: (*request).copyPart,
	},
	{method: "PUT", resource: resourceObject, subresource: "acl", scope: ownerScopes, headers: []string{headerACL}, serve: (*request).putObjectACL},
	{method: "PUT", resource: resourceObject, subresource: "tagging", scope: replaceScopes, serve: (*request).putObjectTagging},
	{method: "PUT", resource: resourceObject, scope: auth.ScopeUpload, storesBody: true, headers: slices.Concat(objectHeaders, conditionHeaders), serve: (*request).storeBody},
	{
		method: "PUT", resource: resourceObject, isCopy: true, scope: auth.ScopeUpload | auth.ScopeRead,
		headers: slices.Concat(objectHeaders, conditionHeaders, sourceHeaders), serve: (*request).copyObject,
	},
	{method: "POST", resource: resourceObject, subresource: "uploads", scope: auth.ScopeUpload, headers: objectHeaders, serve: (*request).createUpload},
	{
		method: "POST", resource: resourceObject, subresource: "uploadId", scope: auth.ScopeUpload,
		headers: append([]string{headerChecksumAlgorithm, headerChecksumType, headerObjectSize}, conditionHeaders...), serve: (*request).completeUpload,
	},
	{method: "DELETE", resource: resourceObject, subresource: "uploadId", scope: auth.ScopeUpload, serve: (*request).abortUpload},
	{method: "DELETE", resource: resourceObject, subresource: "tagging", scope: replaceScopes, serve: (*request).deleteObjectTagging},
	{method: "DELETE", resource: resourceObject, scope: auth.ScopeDelete, headers: []string{"if-match"}, serve: (*request).deleteObject},

	{
		method: "GET", resource: resourceBucket, subresource: "list-type", scope: auth.ScopeRead, mayBePublic: true,
		parameters: append([]string{"max-keys", "continuation-token", "start-after", "fetch-owner"}, listParameters...), serve: (*request).listObjectsV2,
	},
	{
		method: "GET", resource: resourceBucket, subresource: "versions", scope: auth.ScopeRead,
		parameters: append([]string{"max-keys", "key-marker", "version-id-marker"}, listParameters...), serve: (*request).listObjectVersions,
	},
	{
		method: "GET", resource: resourceBucket, subresource: "uploads", scope: auth.ScopeUpload | auth.ScopeRead,
		parameters: append([]string{"max-uploads", "key-marker", "upload-id-marker"}, listParameters...), serve: (*request).listUploads,
	},
	{method: "GET", resource: resourceBucket, subresource: "location", serve: newEmptyConfigurationHandler("LocationConstraint")},
	{method: "GET", resource: resourceBucket, subresource: "versioning", serve: newEmptyConfigurationHandler("VersioningConfiguration")},
	{method: "GET", resource: resourceBucket, subresource: "acl", scope: auth.ScopeRead, serve: (*request).getBucketACL},
	{method: "GET", resource: resourceBucket, subresource: "policy", scope: auth.ScopeRead, serve: (*request).getBucketPolicy},
	{method: "GET", resource: resourceBucket, subresource: "cors", scope: auth.ScopeRead, serve: (*request).getBucketCORS},
	{method: "GET", resource: resourceBucket, subresource: "lifecycle", scope: auth.ScopeRead, serve: (*request).getBucketLifecycle},
	{method: "GET", resource: resourceBucket, subresource: "publicAccessBlock", scope: auth.ScopeRead, serve: (*request).getAccessBlock},
	{method: "GET", resource: resourceBucket, scope: auth.ScopeRead, mayBePublic: true, parameters: append([]string{"max-keys", "marker"}, listParameters...), serve: (*request).listObjectsV1},
	{method: "HEAD", resource: resourceBucket, mayBePublic: true, serve: (*request).loadListableBucket},
	{method: "PUT", resource: resourceBucket, subresource: "acl", scope: ownerScopes, headers: []string{headerACL}, serve: (*request).putBucketACL},
	{method: "PUT", resource: resourceBucket, subresource: "policy", scope: ownerScopes, serve: (*request).putBucketPolicy},
	{method: "PUT", resource: resourceBucket, subresource: "cors", scope: ownerScopes, serve: (*request).putBucketCORS},
	{method: "PUT", resource: resourceBucket, subresource: "lifecycle", scope: ownerScopes, headers: []string{headerTransitionSize}, serve: (*request).putBucketLifecycle},
	{method: "PUT", resource: resourceBucket, subresource: "publicAccessBlock", scope: ownerScopes, serve: (*request).putAccessBlock},
	{method: "PUT", resource: resourceBucket, scope: ownerScopes, headers: []string{headerACL, headerObjectLock}, serve: (*request).createBucket},
	{method: "POST", resource: resourceBucket, subresource: "delete", scope: auth.ScopeDelete, serve: (*request).deleteObjects},
	{method: "DELETE", resource: resourceBucket, subresource: "policy", scope: ownerScopes, serve: (*request).deleteBucketPolicy},
	{method: "DELETE", resource: resourceBucket, subresource: "cors", scope: ownerScopes, serve: (*request).deleteBucketCORS},
	{method: "DELETE", resource: resourceBucket, subresource: "lifecycle", scope: ownerScopes, serve: (*request).deleteBucketLifecycle},
	{method: "DELETE", resource: resourceBucket, subresource: "publicAccessBlock", scope: ownerScopes, serve: (*request).deleteAccessBlock},
	{method: "DELETE", resource: resourceBucket, scope: ownerScopes, serve: (*request).deleteBucket},

	{method: "GET", resource: resourceService, scope: auth.ScopeRead, parameters: []string{"prefix", "max-buckets", "continuation-token"}, serve: (*request).listBuckets},
}

var (
	preflightRoute = route{serve: (*request).servePreflight}
	// deniedRoute refuses an anonymous request after the lookup of its bucket, which tells whether it is meant for S3.
	deniedRoute = route{serve: (*request).loadBucket}
)

// selectRoute sets route, and refuses whatever the route would ignore or the credential does not permit.
func (r *request) selectRoute() error {
	if r.method == fasthttp.MethodOptions {
		r.route = &preflightRoute
		return nil
	}
	if r.isFormUpload() {
		r.route = &formRoute
		return nil
	}
	r.route = r.findRoute()
	err := r.checkSupport()
	if r.isAnonymous() {
		if err != nil || !r.route.mayBePublic {
			r.route = &deniedRoute
		}
		return nil
	}
	if err == nil && !r.credential.Permits(r.route.scope) {
		return errScopeMissing
	}
	return err
}

func (r *request) findRoute() *route {
	target := resourceObject
	if r.bucketName == "" {
		target = resourceService
	} else if r.key == "" {
		target = resourceBucket
	}
	for index := range routes {
		candidate := &routes[index]
		if candidate.method == r.method && candidate.resource == target && candidate.isCopy == r.hasHeader(headerCopySource) &&
			(candidate.subresource == "" || r.hasParameter(candidate.subresource)) {
			return candidate
		}
	}
	return nil
}

func (r *request) checkSupport() error {
	if r.route == nil {
		return newNotImplemented("this %s operation", r.method)
	}
	for name := range r.query {
		if !r.route.acceptsParameter(name) {
			return newNotImplemented("query parameter %q", name)
		}
	}
	for name, value := range r.header {
		if value != "" && !r.route.acceptsHeader(name) {
			return newNotImplemented("header %s", name)
		}
	}
	return checkVersionID(r.query["versionId"])
}

// nullVersion is the version of every object in a bucket without versioning.
const nullVersion = "null"

func checkVersionID(versionID string) error {
	if versionID != "" && versionID != nullVersion {
		return newInvalidArgument("the version ID is %q, but buckets have no versioning", versionID)
	}
	return nil
}

func (t *route) acceptsParameter(name string) bool {
	if t.resource == resourceObject && t.mayBePublic {
		return !slices.Contains(unsupportedObjectReads, name)
	}
	return name == t.subresource || name == "x-id" || name == "versionId" && t.resource == resourceObject || slices.Contains(t.parameters, name)
}

// acceptsHeader refuses every S3 header, and every condition or digest of a write, that the route does not honour.
func (t *route) acceptsHeader(name string) bool {
	isWrite := t.method != fasthttp.MethodGet && t.method != fasthttp.MethodHead
	isProtective := strings.HasPrefix(name, amzPrefix) || isWrite && (strings.HasPrefix(name, "if-") || name == "digest" || name == "content-digest" || name == "repr-digest")
	return !isProtective || slices.Contains(commonHeaders, name) || slices.ContainsFunc(t.headers, func(accepted string) bool {
		return name == accepted || strings.HasSuffix(accepted, "-") && strings.HasPrefix(name, accepted)
	})
}
