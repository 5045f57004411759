package names

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
)

// Limits on the arguments of Table's methods.
const (
	MaxBucketNameBytes = 63
	MaxNameBytes       = 1024
	MaxETagBytes       = 128
	MaxAttributeBytes  = 16 << 10
	MaxTagBytes        = 12 << 10
	MaxSettingsBytes   = 128 << 10
	MaxPartNumber      = 10000
	MaxPageSize        = 1000
)

// Errors with a definite outcome.
var (
	ErrBucketNotFound     = errors.New("bucket does not exist")
	ErrBucketExists       = errors.New("bucket already exists")
	ErrBucketNotEmpty     = errors.New("bucket has objects")
	ErrObjectNotFound     = errors.New("name does not exist")
	ErrUploadNotFound     = errors.New("multipart upload does not exist")
	ErrPartMismatch       = errors.New("part is absent or has been replaced")
	ErrPreconditionFailed = errors.New("condition of the write is false")
	ErrInvalidArgument    = errors.New("invalid argument")
	ErrTableFull          = errors.New("name table is full")
)

// Bucket is a namespace.
type Bucket struct {
	Name   string
	Tenant string
	// Settings are opaque to the table.
	Settings []byte
	// Source is nil unless the bucket is being migrated.
	Source *Source
	// Lifecycle changes only with Generation.
	Lifecycle LifecycleRules
	// The table sets the remaining fields. ID is never reused, and Generation rises when a write interrupts DeleteBucket.
	ID, Generation uint64
	CreatedAt      time.Time
	// HasAllVersions is set if the bucket was created under cluster version 6. Earlier writes have left no Version.
	HasAllVersions bool
}

// ACL is an object's own permission for reads. The values are stored.
type ACL uint8

// The ACLs.
const (
	// InheritedACL leaves the decision to the bucket.
	InheritedACL ACL = iota
	PrivateACL
	PublicACL
)

// StorageClasses has the values of Properties.StorageClass besides the default.
var StorageClasses = []string{"REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR"}

// CopyableDefaultCacheControl is the default for tools that copy metadata. Its last directive, which caches ignore, keeps a write from storing it.
const CopyableDefaultCacheControl = "private, no-cache, haystore-default"

// Tag is a key and a value that classify an object.
type Tag struct {
	Key   string `cbor:"1,keyasint"`
	Value string `cbor:"2,keyasint,omitempty"`
}

// Properties must be zero until cluster version 6 is committed, since older gateways would ignore them.
type Properties struct {
	ACL ACL
	// StorageClass is empty for the default one.
	StorageClass string
	// Tags are sorted by key. ListObjects omits them.
	Tags []Tag
}

// IsZero reports whether every property has its default.
func (p Properties) IsZero() bool { return p.HasProperties(Properties{}) }

// HasProperties reports whether p equals other.
func (p Properties) HasProperties(other Properties) bool {
	return p.ACL == other.ACL && p.StorageClass == other.StorageClass && slices.Equal(p.Tags, other.Tags)
}

// Object is the row of a name.
type Object struct {
	Name string
	// IDs lists the objects whose concatenation is the content. It may be empty, and listings omit it.
	IDs  []objectid.ID
	Size int64
	ETag string
	// Attributes are opaque to the table: headers, user metadata and checksums.
	Attributes []byte
	Properties
	// ModifiedAt is stored in milliseconds. It orders nothing.
	ModifiedAt time.Time
	// GetObject sets DeletedID if one of several IDs is deleted, or EmptyID is taken down.
	DeletedID objectid.ID
	// GetObject sets Version, which changes with every write of the row.
	Version uint64
	// GetObject sets EmptyID, a protocol.NewEmptyObjectID, if there are no IDs.
	EmptyID objectid.ID
	// IsCopy is set in an unchanged copy of an object of the bucket's Source.
	IsCopy bool
	// Source is set if the object has not been copied from there. It then has no row, IDs or Version.
	Source *Source
}

// Condition restricts a write. The zero value always holds.
type Condition struct {
	// IfAbsent gives ErrPreconditionFailed if the name exists.
	IfAbsent bool
	// IfPresent gives ErrObjectNotFound if the name does not exist.
	IfPresent bool
	// IfETag, unless empty, implies IfPresent, and gives ErrPreconditionFailed if Object.ETag differs.
	IfETag string
	// IfID, unless zero, gives ErrPreconditionFailed if Object.IDs lacks it.
	IfID objectid.ID
	// IfVersion, unless zero, implies IfPresent, and gives ErrPreconditionFailed if Object.Version differs.
	IfVersion uint64
	// IfState, unless zero, gives ErrKeyStateChanged if the name has another state. It precedes the other fields.
	IfState KeyState
}

// Deletion is an entry of DeleteObjects.
type Deletion struct {
	Name      string
	Condition Condition
}

// Upload is a multipart upload in progress.
type Upload struct {
	Name string
	// ID is URL-safe, and ascends with CreatedAt.
	ID         string
	Attributes []byte
	Properties
	CreatedAt time.Time
}

// Part is one part of an Upload.
type Part struct {
	// Number is from 1 to MaxPartNumber.
	Number int
	// ID has the part's size. It is zero for an empty part.
	ID         objectid.ID
	ETag       string
	Attributes []byte
	ModifiedAt time.Time
}

// ListQuery selects a page of names in byte order.
type ListQuery struct {
	Prefix string
	// Delimiter, unless empty, groups the names that contain it after Prefix into common prefixes.
	Delimiter string
	// After excludes the names and common prefixes up to and including it.
	After string
	// AfterUploadID makes ListUploads include the later uploads of the name After.
	AfterUploadID string
	// Limit bounds the sum of items and common prefixes. It is from 1 to MaxPageSize.
	Limit int
	// IncludesTakenDown also lists the names whose content is deleted, as by a pending takedown.
	IncludesTakenDown bool
}

// BucketQuery selects the first Limit buckets of Tenant whose names have Prefix and are above After.
type BucketQuery struct {
	Tenant, Prefix, After string
	Limit                 int
}

// Page is the result of a ListQuery. It is shorter than the limit only at the end of the listing.
type Page[Item any] struct {
	Items          []Item
	CommonPrefixes []string
	// If IsTruncated, NextAfter and NextAfterUploadID continue the listing.
	IsTruncated                  bool
	NextAfter, NextAfterUploadID string
}

// Table is a gateway's access to the names. Each Bucket argument is a result of a lookup, which the caller must not keep
// across requests or change. A write to a bucket that has since been deleted gives ErrBucketNotFound.
type Table interface {
	// CreateBucket uses Name, Tenant and Settings. With ErrBucketExists it returns the existing bucket.
	CreateBucket(ctx context.Context, bucket Bucket) (Bucket, error)
	GetBucket(ctx context.Context, name string) (Bucket, error)
	// GetBucketOfName is GetBucket for a request about name. It normally reads only the range of name.
	GetBucketOfName(ctx context.Context, bucketName, name string) (Bucket, error)
	// ListBuckets returns buckets by name. They lack Settings.
	ListBuckets(ctx context.Context, query BucketQuery) ([]Bucket, error)
	// UpdateBucketSettings replaces the settings atomically. It may call update several times. It returns once no
	// gateway uses the earlier ones, which takes over BucketLease.
	UpdateBucketSettings(ctx context.Context, bucket Bucket, update func(settings []byte) ([]byte, error)) error
	// DeleteBucket requires that the bucket has no objects. It aborts MaxPageSize of the bucket's uploads, and queues the abort of the others.
	DeleteBucket(ctx context.Context, bucket Bucket) error

	// GetObject normally reads only the range of name. With ErrObjectNotFound it returns the bucket too, and the Version of
	// a row that an earlier bucket has left.
	GetObject(ctx context.Context, bucketName, name string) (Bucket, Object, error)
	// TakesOffers reports whether WithOffer is permitted, and would save time.
	TakesOffers() bool
	// PrepareBinding precedes the append of an object for target. It returns nil if that object cannot be cancelled.
	PrepareBinding(ctx context.Context, target Target) Binding
	PutObject(ctx context.Context, bucket Bucket, object Object, condition Condition) error
	// UpdateObject writes a result of GetObject back with other Attributes, Properties or ModifiedAt. It keeps the content,
	// and gives ErrPreconditionFailed or ErrObjectNotFound if the row has changed since. It needs cluster version 6, from
	// which on every gateway guards the IDs that it queues.
	UpdateObject(ctx context.Context, bucket Bucket, object Object) error
	// DeleteObject succeeds for an absent name, unless condition requires it.
	DeleteObject(ctx context.Context, bucket Bucket, name string, condition Condition) error
	// DeleteObjects returns the result of DeleteObject for each entry. Equal entries share one. After an error, any may have taken effect.
	DeleteObjects(ctx context.Context, bucket Bucket, deletions []Deletion) (refusals []error, _ error)
	ListObjects(ctx context.Context, bucket Bucket, query ListQuery) (Page[Object], error)
	// ListVersions returns a page of what writes have removed from keys, by bucket, name and time.
	ListVersions(ctx context.Context, query VersionQuery) (versions []Version, hasMore bool, err error)
	// RemoveVersions takes results of ListVersions.
	RemoveVersions(ctx context.Context, versions []Version) error

	CreateUpload(ctx context.Context, bucket Bucket, name string, attributes []byte, properties Properties) (Upload, error)
	GetUpload(ctx context.Context, bucket Bucket, name, uploadID string) (Upload, error)
	ListUploads(ctx context.Context, bucket Bucket, query ListQuery) (Page[Upload], error)
	// PutPart adds or replaces the part with part.Number.
	PutPart(ctx context.Context, bucket Bucket, name, uploadID string, part Part) error
	// ListParts returns the first limit parts above afterNumber. limit may be MaxPartNumber.
	ListParts(ctx context.Context, bucket Bucket, name, uploadID string, afterNumber, limit int) (parts []Part, isTruncated bool, err error)
	// CompleteUpload atomically binds object.Name to parts, which are results of ListParts in ascending order, and
	// removes the upload. It derives object.IDs and object.Size from parts.
	CompleteUpload(ctx context.Context, bucket Bucket, uploadID string, object Object, parts []Part, condition Condition) error
	AbortUpload(ctx context.Context, bucket Bucket, name, uploadID string) error
	// AbortUploads takes results of ListUploads, and ignores those that have ended.
	AbortUploads(ctx context.Context, bucket Bucket, uploads []Upload) error
	// RemoveUpload is AbortUpload, and returns the unsigned IDs of the parts that it has removed, also with some errors.
	RemoveUpload(ctx context.Context, bucket Bucket, name, uploadID string) ([]objectid.ID, error)
}
