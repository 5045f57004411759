package gateway

import (
	"github.com/mipic/haystore/internal/gateway/named"
	"github.com/mipic/haystore/internal/gateway/names"
)

// NewNamedService connects the gateway to the name table. Requests for IDs do not depend on it.
func (s *Service) NewNamedService() *named.Service {
	table := names.NewClient(names.Options{Directory: s.Directory, PeerDirectory: s.PeerDirectory, Witness: s.NameWitness})
	return &named.Service{Table: table, Objects: s.Objects, Link: s.Link, Directory: s.Directory}
}

// NewNamedTrash returns Trash with takedowns of names.
func (s *Service) NewNamedTrash() named.Trash {
	return named.Trash{Service: s.Trash, Names: s.NewNamedService()}
}
