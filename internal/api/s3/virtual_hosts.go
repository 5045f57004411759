package s3

import (
	"net"
	"strings"
)

// findHostedBucket returns the labels of host before the longest of domains that it ends with. The result is empty for a
// path-style request, whose host is one of domains or below none.
func findHostedBucket(domains []string, hostField []byte) (bucketName string) {
	if len(domains) == 0 {
		return ""
	}
	host := strings.ToLower(string(hostField))
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	host = strings.TrimSuffix(host, ".")
	for _, domain := range domains {
		if host == domain {
			return ""
		}
		if labels, isBelow := strings.CutSuffix(host, "."+domain); isBelow && (bucketName == "" || len(labels) < len(bucketName)) {
			bucketName = labels
		}
	}
	return bucketName
}
