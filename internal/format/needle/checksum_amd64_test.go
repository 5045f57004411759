package needle

import "testing"

func TestUpdateChecksumWithoutAVX512(t *testing.T) {
	defer func(previous bool) { hasAVX512 = previous }(hasAVX512)
	hasAVX512 = false
	TestUpdateChecksumEqualsTheStandardLibrary(t)
}
