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
		assert.Equal(t, expected, limitCacheLifetime(stored, time.Minute, 0), stored)
	}
}

func TestPurgedCacheGetsTheStoredLifetime(t *testing.T) {
	for stored, expected := range map[string]string{
		"public":                      "public, must-revalidate, max-age=60, s-maxage=3600",
		"max-age=31536000, immutable": "must-revalidate, max-age=60, s-maxage=3600",
		"max-age=300":                 "must-revalidate, max-age=60, s-maxage=300",
		"max-age=300, s-maxage=0":     "s-maxage=0, must-revalidate, max-age=60",
		"max-age=0":                   "must-revalidate, max-age=0",
		"no-cache, s-maxage=99999":    "no-cache, s-maxage=60, must-revalidate, max-age=60",
		"private, max-age=31536000":   "private, must-revalidate, max-age=60",
	} {
		assert.Equal(t, expected, limitCacheLifetime(stored, time.Minute, time.Hour), stored)
	}
}
