package protocol

// SourceSettings name the S3 bucket that a bucket is migrated from.
type SourceSettings struct {
	Endpoint string `json:"endpoint"`
	Bucket   string `json:"source_bucket"`
	Region   string `json:"region,omitempty"`
	// KeepsPublicACLs reads each object's ACL, and keeps a grant of reads to everyone.
	KeepsPublicACLs bool   `json:"keep_public_acls,omitempty"`
	AccessKey       string `json:"access_key"`
	SecretKey       string `json:"secret_key"`
	SessionToken    string `json:"session_token,omitempty"`
}

// The values of SourceStatus.State.
const (
	SourceAbsent    = "no_source"
	SourceNotCopied = "not_started"
	SourceCopying   = "copying"
	SourceVerified  = "verified"
	SourceFailed    = "failed"
)

// SourceStatus describes the migration of a bucket.
type SourceStatus struct {
	Bucket       string `json:"bucket"`
	State        string `json:"state"`
	Endpoint     string `json:"endpoint,omitempty"`
	SourceBucket string `json:"source_bucket,omitempty"`
	// Pass counts the listings of the source. ListedCount, FailedCount and Failures are about the latest.
	Pass                 int   `json:"pass"`
	ListedCount          int64 `json:"listed_count"`
	PreviousListedCount  int64 `json:"previous_listed_count"`
	ActivePartitionCount int   `json:"active_partition_count"`
	// CopiedCount and CopiedBytes omit the copies that reads have caused, and up to 2 s of a failed gateway's.
	CopiedCount int64           `json:"copied_count"`
	CopiedBytes int64           `json:"copied_bytes"`
	FailedCount int64           `json:"failed_count"`
	Failures    []SourceFailure `json:"failures,omitempty"`
	// Problem is the latest error that has delayed the backfill.
	Problem string `json:"problem,omitempty"`
}

// SourceFailure is a key that a backfill could not copy.
type SourceFailure struct {
	Key   string `json:"key" cbor:"1,keyasint"`
	Error string `json:"error" cbor:"2,keyasint"`
}
