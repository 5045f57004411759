package inventory

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/mipic/haystore/internal/api/admin"
)

// Format is CSV with a header, or one JSON object on each line.
type Format struct {
	IsJSON bool
	// HasTenants adds a column, which programs for a cluster without tenants do not expect.
	HasTenants bool
}

// EncodeHeader returns what precedes the objects.
func (f Format) EncodeHeader() []byte {
	if f.IsJSON {
		return nil
	}
	if f.HasTenants {
		return []byte("id,size,uploaded_at,tenant\n")
	}
	return []byte("id,size,uploaded_at\n")
}

// EncodeObjects returns a line for each object.
func (f Format) EncodeObjects(objects []admin.Object) []byte {
	var lines bytes.Buffer
	for _, object := range objects {
		if f.IsJSON {
			_ = json.NewEncoder(&lines).Encode(object) // it was decoded from JSON
		} else {
			fmt.Fprintf(&lines, "%s,%d,%s", object.ID, object.Size, object.UploadedAt.Format("2006-01-02T15:04:05.000Z07:00"))
			if f.HasTenants {
				lines.WriteString("," + object.Tenant)
			}
			lines.WriteByte('\n')
		}
	}
	return lines.Bytes()
}

// WriteStream runs scan into output. A resumed scan omits the header.
func (f Format) WriteStream(ctx context.Context, scan *Scan, output io.Writer) error {
	if scan.Cursor.IsZero() {
		if _, err := output.Write(f.EncodeHeader()); err != nil {
			return err
		}
	}
	scan.CommitPage = func(objects []admin.Object) error {
		_, err := output.Write(f.EncodeObjects(objects))
		return err
	}
	return scan.Run(ctx)
}
