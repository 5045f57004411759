package migration

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/gateway/s3source"
	"github.com/mipic/haystore/internal/gateway/tenants"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// maxCachedClients bounds Service.clients.
const maxCachedClients = 1024

// Options are the dependencies of a Service.
type Options struct {
	Client *names.Client
	// Named stores the copies. Its Table is not used.
	Named     *namedobjects.Service
	Routes    *routes.Map
	Tenants   *tenants.Registry
	Scheduler *admission.Scheduler
	// MaxPartSize is the size of the stored objects into which a larger copy is split.
	MaxPartSize int64
	Logger      *slog.Logger
}

// Service is a gateway's share of all migrations. It needs Run.
type Service struct {
	Options
	table Table
	// backfillCopies bounds the copies of all backfills.
	backfillCopies *semaphore.Weighted
	sourceCalls    *semaphore.Weighted
	readCopies     chan readCopy
	// hasWork ends the wait of an idle backfill worker.
	hasWork wakeup.Signal

	mutex sync.Mutex
	// clients is indexed by names.Source.SealedCredentials, which are new after each "source set".
	clients map[string]*s3source.Client
	// isQueued has the entries of readCopies, and those in progress.
	isQueued map[readCopyKey]bool
}

// New returns a service.
func New(options Options) *Service {
	s := &Service{
		Options: options, backfillCopies: semaphore.NewWeighted(maxBackfillCopies), readCopies: make(chan readCopy, maxQueuedReadCopies),
		sourceCalls: semaphore.NewWeighted(maxSourceCalls), hasWork: wakeup.NewSignal(), clients: map[string]*s3source.Client{}, isQueued: map[readCopyKey]bool{},
	}
	s.table = s.NewTable(options.Client)
	return s
}

// NewTable joins the rows of client with the sources.
func (s *Service) NewTable(client *names.Client) Table {
	return Table{Client: client, OpenSource: func(source *names.Source) (Source, error) { return s.OpenSource(source) }}
}

// OpenSource returns the client of source.
func (s *Service) OpenSource(source *names.Source) (*s3source.Client, error) {
	s.mutex.Lock()
	client := s.clients[string(source.SealedCredentials)]
	s.mutex.Unlock()
	if client != nil {
		return client, nil
	}
	credentials, err := s.openCredentials(source.SealedCredentials)
	if err != nil {
		return nil, err
	}
	client = s3source.NewClient(*source, credentials)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.clients) >= maxCachedClients {
		clear(s.clients)
	}
	s.clients[string(source.SealedCredentials)] = client
	return client, nil
}

// Run runs the backfills, and the copies that reads have requested, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { s.runBackfills(ctx) })
	loops.Go(func() { s.runReadCopies(ctx) })
	loops.Wait()
}
