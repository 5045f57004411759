package reconstruction

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/latency/hedge"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// readFragment is the foreground read of a degraded read. It returns unverified bytes as the payload.
var readFragment = protocol.NewNodeMethod[fragmentRequest, protocol.ReadResponse]("ReadFragment", protocol.AllowLocalNode|protocol.BulkData)

// fragmentRequest names a range of a fragment's record area. Bytes past the end of the area read as zeros.
type fragmentRequest struct {
	Volume   cluster.VolumeID `cbor:"Volume"`
	Stripe   cluster.JobID    `cbor:"Stripe"`
	Fragment int              `cbor:"Fragment"`
	Offset   int64            `cbor:"Offset"`
	Length   int              `cbor:"Length"`
	MaxWait  time.Duration    `cbor:"MaxWait"`
}

// Options are the settings and dependencies of a Decoder. services.Config describes the settings.
type Options struct {
	Memory     units.Bytes
	Budget     *memory.Budget
	HedgeDelay time.Duration
	Store      *store.Store
	Sources    *source.Opener
	Client     *rpc.Client
	Registerer prometheus.Registerer
}

// Decoder is safe for concurrent use.
type Decoder struct {
	Options
	metrics *metrics
	memory  *memory.Pool
	hedges  hedge.Policy
}

// NewDecoder returns the decoder of a store.
func NewDecoder(options Options) *Decoder {
	return &Decoder{
		Options: options, metrics: newMetrics(options.Registerer),
		memory: options.Budget.AddPool(memory.Options{Name: "decode_memory", Limit: int64(options.Memory), Reserve: int64(MinMemory)}),
		hedges: hedge.Policy{Quantile: hedge.ReadQuantile, MinDelay: options.HedgeDelay, Percent: hedgePercent, Burst: hedgeBurst},
	}
}

// RegisterHandlers makes server serve DecodeNeedle, and this store's fragments to other decoders.
func (d *Decoder) RegisterHandlers(server *rpc.Server) {
	rpc.HandleRead(server, protocol.DecodeNeedle, d.serveDecode)
	rpc.HandleRead(server, protocol.DecodeDeletedNeedle, d.serveDeletedDecode)
	rpc.HandleRead(server, readFragment, d.serveFragment)
}
