package gateway

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/lifecycle"
	"github.com/mipic/haystore/internal/gateway/migration"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/latency/admission"
)

// NewMigratingService is NewNamedService with a table that also sees the sources of buckets.
func (s *Service) NewMigratingService() (*namedobjects.Service, migration.Table) {
	named, table := s.NewNamedService(), s.Migration.NewTable(s.newNameClient())
	named.Table = table
	return named, table
}

func (s *Service) newMigration() *migration.Service {
	return migration.New(migration.Options{
		Client: s.newNameClient(), Named: s.NewNamedService(), Routes: s.Routes, Tenants: s.Tenants, Scheduler: s.Scheduler,
		MaxPartSize: int64(s.Config.MaxObjectSize), Logger: s.Logger,
	})
}

func (s *Service) newLifecycleWorker() *lifecycle.Worker {
	return lifecycle.NewWorker(lifecycle.Options{
		Table: s.Migration.NewTable(s.newNameClient()), GetElapsedTime: s.Objects.ExpiryClock.GetElapsedTime, GetClusterVersion: s.Objects.GetClusterVersion,
		Logger: s.Logger, Registerer: s.Registerer,
		AdmitBatch: func() error {
			_, err := s.Scheduler.Admit(admission.Batch, admission.WriteCost, 0)
			return err
		},
	})
}

// NewNamedService connects the gateway to the name table. Requests for IDs do not depend on it.
func (s *Service) NewNamedService() *namedobjects.Service {
	return &namedobjects.Service{Table: s.newNameClient(), Objects: s.Objects, Link: s.Link, Resolver: s.nameResolver}
}

func (s *Service) newNameClient() *names.Client {
	return names.NewClient(names.Options{
		Directory: s.Directory, PeerDirectory: s.PeerDirectory, Witness: s.NameWitness, RetriesLinkDown: true, CommitLinks: s.deletion.CommitLinks,
		GetTime: func() time.Time { return s.Objects.ExpiryClock.GetUploadTime() }, MaxQueueDelay: s.Config.MaxQueueDelay.Get(),
		Clock: &s.Clock, GetClusterVersion: func() cluster.Version { return s.Objects.GetClusterVersion() }, GetLinkRoundTrip: s.Link.GetRoundTrip,
	})
}

// NewNamedTrash returns Trash with takedowns of names.
func (s *Service) NewNamedTrash() namedobjects.Trash {
	return namedobjects.Trash{Service: s.Trash, Names: s.NewNamedService(), Sources: s.Migration.NewTable(s.newNameClient())}
}
