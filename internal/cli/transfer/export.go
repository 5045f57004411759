package transfer

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/mipic/haystore/client"
)

// ExportFile downloads an object to name below root, unless that file has its bytes or the object has been deleted.
func (b Batch) ExportFile(ctx context.Context, id client.ID, root *os.Root, name string) error {
	err := b.getFile(ctx, id, root, name, true, func(int) {})
	if err == nil || errors.Is(err, errUpToDate) || errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return fmt.Errorf("%s: %w", name, err)
}
