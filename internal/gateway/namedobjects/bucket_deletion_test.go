package namedobjects_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
)

// takenDownTable has nameCount names whose content is deleted.
type takenDownTable struct {
	slowTable
	nameCount int
}

func (s *takenDownTable) GetObject(ctx context.Context, _, name string) (names.Bucket, names.Object, error) {
	id := objectid.ID{Size: 1}
	return names.Bucket{}, names.Object{Name: name, IDs: []objectid.ID{id}, DeletedID: id}, s.runCall(ctx, func() {})
}

func (s *takenDownTable) ListObjects(_ context.Context, _ names.Bucket, query names.ListQuery) (page names.Page[names.Object], _ error) {
	for index := range s.nameCount {
		if name := fmt.Sprint(index); query.IncludesTakenDown && !slices.Contains(s.deletedNames, name) {
			page.Items = append(page.Items, names.Object{Name: name})
		}
	}
	return page, nil
}

func (s *takenDownTable) DeleteObjects(ctx context.Context, _ names.Bucket, deletions []names.Deletion) ([]error, error) {
	return make([]error, len(deletions)), s.runCall(ctx, func() {
		for _, deletion := range deletions {
			s.deletedNames = append(s.deletedNames, deletion.Name)
		}
	})
}

func (s *takenDownTable) DeleteBucket(context.Context, names.Bucket) error {
	if len(s.deletedNames) < s.nameCount {
		return names.ErrBucketNotEmpty
	}
	return nil
}

func TestBucketWithManyTakenDownNamesIsDeletedBeforeAClientsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, (&namedobjects.Service{Table: &takenDownTable{nameCount: 200}}).DeleteBucket(ctx, names.Bucket{}))
	})
}
