package s3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongestDomainSelectsTheBucket(t *testing.T) {
	for host, expected := range map[string]string{
		"photos.s3.example.com": "photos", "Photos.S3.Example.com.:8443": "photos", "a.b.s3.example.com": "a.b", "photos.example.com": "photos",
		"s3.example.com": "", "example.com:80": "", "badexample.com": "", "example.com.other": "", "[::1]:80": "", "": "",
	} {
		for _, domains := range [][]string{{"example.com", "s3.example.com"}, {"s3.example.com", "example.com"}} {
			require.Equal(t, expected, findHostedBucket(domains, []byte(host)), host)
		}
	}
}
