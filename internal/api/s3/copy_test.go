package s3

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
)

func TestSelfCopyAlwaysRequiresItsSource(t *testing.T) {
	source := names.Object{ETag: "etag", IDs: []objectid.ID{{Size: 1}}, Version: 7}
	for _, requested := range []names.Condition{{}, {IfPresent: true}, {IfETag: "etag"}} {
		condition, err := guardSelfCopy(requested, source)
		assert.NoError(t, err)
		assert.Equal(t, names.Condition{IfETag: "etag", IfID: source.IDs[0], IfVersion: 7}, condition)
	}
	for _, requested := range []names.Condition{{IfAbsent: true}, {IfETag: "other"}} {
		_, err := guardSelfCopy(requested, source)
		assert.ErrorIs(t, err, names.ErrPreconditionFailed)
	}
}
