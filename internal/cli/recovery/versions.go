package recovery

import (
	"context"

	"github.com/mipic/haystore/internal/protocol"
)

// VersionSource is the part of admin.Client that SelectVersions uses.
type VersionSource interface {
	SearchVersions(context.Context, protocol.VersionSearch) (protocol.VersionPage, error)
}

// SelectVersions returns the last matching version of each key, or if takesFirst the first. After an error it returns none.
func SelectVersions(ctx context.Context, source VersionSource, search protocol.VersionSearch, takesFirst bool) (selected []protocol.FoundVersion, _ error) {
	for hasMore := true; hasMore; hasMore = len(search.Cursor) > 0 {
		page, err := source.SearchVersions(ctx, search)
		if err != nil {
			return nil, err
		}
		for _, version := range page.Versions {
			if last := len(selected) - 1; last < 0 || selected[last].Name != version.Name {
				selected = append(selected, version)
			} else if !takesFirst {
				selected[last] = version
			}
		}
		search.Cursor = page.Next
	}
	return selected, nil
}
