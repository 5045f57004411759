package needle

// The attribute types that describe a needle's upload. All but the first occur from cluster version 6 on.
const (
	// AttributeUploadOrigin has the format of metadata.UploadOrigin.
	AttributeUploadOrigin AttributeType = 2
	// AttributeFirstAttempt is the key of the register that the upload has skipped.
	AttributeFirstAttempt AttributeType = 3
	// AttributeRetry has the format of metadata.Retry.
	AttributeRetry AttributeType = 4
	// AttributeBinding has the format of names.Binding.
	AttributeBinding AttributeType = 5
)
