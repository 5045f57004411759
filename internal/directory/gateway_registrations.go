package directory

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	registrationLogInterval = time.Second
	maxRegistrationsPerCall = 1000
)

// logGatewayRegistrations logs each process of a gateway once per term on a gateway of the other site. A restore thus learns of one
// that has joined since its backup, even if the volume maps no longer have it.
func (l *leader) logGatewayRegistrations() {
	for ; l.term.Err() == nil; wakeup.Sleep(l.term, registrationLogInterval) {
		var added []protocol.GatewayRegistration
		addedProcesses := map[string]cluster.ProcessID{}
		l.state.ReadTopology(func(topology *replicated.Topology) {
			cursor := metadata.Cursor{Incarnation: topology.Meta.Incarnation, Version: topology.Meta.Version}
			for name, record := range topology.Nodes {
				if node := record.Node; record.Removed || node.URL == "" {
					l.loggedProcesses.Delete(name)
				} else if !l.isRegistrationLogged(node) && len(added) < maxRegistrationsPerCall {
					added = append(added, protocol.GatewayRegistration{Name: name, Endpoint: node.Endpoint, HasStore: len(node.Disks) > 0, Cursor: cursor})
					addedProcesses[name] = node.Process
				}
			}
		})
		if len(added) == 0 {
			continue
		}
		if err := callAnyPeerGateway(l.term, l, protocol.LogGatewayRegistrations, added); err != nil {
			l.options.Logger.Debug("no gateway of the other site has logged the registrations", "error", err)
			continue
		}
		for name, process := range addedProcesses {
			l.loggedProcesses.Store(name, process)
		}
	}
}

func (l *leader) isRegistrationLogged(node cluster.Node) bool {
	process, _ := l.loggedProcesses.Load(node.Name)
	return process == node.Process
}
