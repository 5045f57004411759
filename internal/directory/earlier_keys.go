package directory

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	// bootstrapTimeFileName has the time of a bootstrap that was not declared to be the cluster's first.
	bootstrapTimeFileName = "bootstrapped"
	// keyReportPeriod is how long after that time a stopped store is expected to report a volume of an earlier key.
	keyReportPeriod = 7 * 24 * time.Hour
)

// RecordBootstrapTime follows Bootstrap, unless the cluster is known to have issued no ID.
func RecordBootstrapTime(fileSystem vfs.FS, dataDirectory string, now time.Time) error {
	return vfs.WriteFileAtomically(fileSystem, filepath.Join(dataDirectory, bootstrapTimeFileName), now.UTC().AppendFormat(nil, time.RFC3339))
}

// readBootstrapTime returns zero without the file, and the present time if that is unreadable.
func readBootstrapTime(options Options) (bootstrapTime time.Time) {
	content, err := vfs.ReadFile(options.FileSystem, filepath.Join(options.DataDirectory, bootstrapTimeFileName))
	if !errors.Is(err, fs.ErrNotExist) && bootstrapTime.UnmarshalText(content) != nil {
		return options.Clock.GetWallTime()
	}
	return bootstrapTime
}

// mayLackEarlierKeys is false once a rebuild or a restore has supplied the keys.
func (d *Directory) mayLackEarlierKeys(meta state.Meta) bool {
	return meta.RebuiltUnix == 0 && d.options.Clock.GetWallTime().Before(d.bootstrapTime.Add(keyReportPeriod))
}
