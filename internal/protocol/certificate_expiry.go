package protocol

import "time"

// expiryWarningTime is how long before a certificate's expiry the status names it. Automatic renewals come earlier.
const expiryWarningTime = 14 * 24 * time.Hour

// GetMemberWarning returns DescribeExpiry of a member's certificate.
var GetMemberWarning = NewDirectoryMethod[Empty, string]("GetMemberWarning", AllowLocalDirectory)

// DescribeExpiry returns "" unless the certificate in the setting subject has expired, or soon will.
func DescribeExpiry(subject string, expiry, now time.Time) string {
	switch date := expiry.UTC().Format(time.RFC3339); {
	case now.After(expiry):
		return subject + " expired at " + date
	case expiry.Sub(now) < expiryWarningTime:
		return subject + " expires at " + date
	}
	return ""
}
