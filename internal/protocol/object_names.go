package protocol

import "strings"

// ObjectNamePrefix precedes BUCKET/KEY where an administrative request names an object by its S3 key.
const ObjectNamePrefix = "s3://"

// IsObjectName tells such a name from an object ID.
func IsObjectName(text string) bool { return strings.HasPrefix(text, ObjectNamePrefix) }

// DeletedContentPrefix starts the detail of a pending name whose content both sites have deleted. Its IDs follow.
const DeletedContentPrefix = "the content "
