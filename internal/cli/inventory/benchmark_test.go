package inventory

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
)

// BenchmarkClient measures the listing process alone, against a node that answers at once.
func BenchmarkClient(b *testing.B) {
	const objectsPerVolume = 1000
	object := admin.Object{ID: strings.Repeat("a", 57), Size: 150_000, UploadedAt: time.Now()}
	objects, err := json.Marshal(admin.ObjectPage{Objects: slices.Repeat([]admin.Object{object}, objectsPerVolume)})
	require.NoError(b, err)
	volumes := admin.VolumePage{DiskCount: 64}
	for index := range b.N {
		volumes.Volumes = append(volumes.Volumes, admin.VolumeID(index+1))
	}
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/volumes") {
			_ = json.NewEncoder(writer).Encode(volumes)
		} else if request.Method == http.MethodGet {
			_, _ = writer.Write(objects)
		}
	}))
	defer node.Close()
	client := admin.NewClient(&clusterfile.Cluster{Sites: []clusterfile.Site{{Nodes: []clusterfile.Process{{URL: node.URL}}}}})
	require.NoError(b, Format{}.WriteStream(b.Context(), &Scan{Source: client, Partition: wholePartition}, io.Discard))
	b.ReportMetric(float64(b.N*objectsPerVolume)/b.Elapsed().Seconds(), "objects/s")
}
