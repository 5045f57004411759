package s3

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLimitCacheLifetime(t *testing.T) {
	for stored, expected := range map[string]string{
		"public, max-age=31536000, immutable":                         "public, must-revalidate, max-age=60",
		"Max-Age=5, S-MAXAGE=\"99999999999999999999999\"":             "s-maxage=60, must-revalidate, max-age=5",
		"public, stale-while-revalidate=86400, stale-if-error=604800": "public, must-revalidate, max-age=60",
		"no-store":                        "no-store, must-revalidate, max-age=60",
		"max-age=-1, s-maxage=2":          "s-maxage=2, must-revalidate, max-age=0",
		"private=\"unterminated, other=1": "private, must-revalidate, max-age=60",
	} {
		assert.Equal(t, expected, limitCacheLifetime(stored, time.Minute), stored)
	}
}
