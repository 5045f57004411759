// Package substitution replaces a lost site by a standby, and fences the replaced one. See docs/design/substitution.md.
package substitution

import (
	"log/slog"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Member applies the committed deployments to one member's process.
type Member struct {
	State                    *replicated.State
	Directory, PeerDirectory *rpc.DirectoryClient
	Logger                   *slog.Logger
}

// FollowState keeps the process's peer generation at least at the committed one.
func (m *Member) FollowState() {
	m.State.AddObserver(m)
	m.HandleRestore()
}

// HandleChanges implements replicated.Observer.
func (m *Member) HandleChanges(changes state.Changes) {
	peer := changes.Meta.Deployments.GetCurrent(m.PeerDirectory.Site)
	if !m.isStandby(changes.Meta.Deployments) && m.getCredentials().RaisePeerGeneration(&peer.Generation) {
		m.PeerDirectory.SetAddresses(peer.Members)
	}
}

// HandleRestore implements replicated.Observer.
func (m *Member) HandleRestore() { m.HandleChanges(state.Changes{Meta: m.State.GetMeta()}) }

func (m *Member) getCredentials() *identity.Credentials { return m.Directory.Client.GetCredentials() }

func (m *Member) getDeployments() metadata.Deployments { return m.State.GetMeta().Deployments }

// GetOwnDeployment returns the record of this process's generation.
func (m *Member) GetOwnDeployment() metadata.Deployment {
	return m.getDeployments().FindDeployment(m.Directory.Site, m.getCredentials().Identity.Generation)
}

// getPeerDeployment returns the record of the generation that this process accepts, which a rolled-back state may lack.
func (m *Member) getPeerDeployment() metadata.Deployment {
	return m.getDeployments().FindDeployment(m.PeerDirectory.Site, m.getCredentials().GetPeerGeneration())
}

// isStandby reports whether deployments precede the substitution by this generation.
func (m *Member) isStandby(deployments metadata.Deployments) bool {
	return m.getCredentials().Identity.Generation > deployments.GetCurrent(m.Directory.Site).Generation
}

// isChosen reports whether the record of this generation, which may have been issued twice, is about this directory.
// A rebuilt or restored one has another incarnation, but the heartbeats of its nodes have ended its time as a standby.
func (m *Member) isChosen(deployments metadata.Deployments) bool {
	credentials := m.getCredentials()
	return !credentials.IsStandby() || m.State.GetMeta().HasKey(deployments.FindDeployment(m.Directory.Site, credentials.Identity.Generation).FirstDirectory)
}

// IsIncomplete reports whether this is a substitute that would read some volume over the link.
func (m *Member) IsIncomplete() bool {
	own := m.GetOwnDeployment()
	return own.Generation > 0 && !own.IsComplete
}

// CheckNewVolumes refuses them while an open volume may have write replicas in a replaced generation of the other site.
func (m *Member) CheckNewVolumes() error {
	if peer := m.getPeerDeployment(); peer.Generation > 0 && !peer.IsActive {
		return errcode.Errorf(errcode.LinkDown, "site %s is sealing the volumes that were open before the substitution of site %s", m.Directory.Site, peer.Site)
	}
	return nil
}

// CheckFence refuses a change that a replaced site could contradict. The substitution may commit during the change, so
// the check has to be repeated before the acknowledgement.
func (m *Member) CheckFence() error {
	peerGeneration, deployments := m.getCredentials().GetPeerGeneration(), m.getDeployments()
	if m.isStandby(deployments) || peerGeneration > deployments.GetCurrent(m.PeerDirectory.Site).Generation {
		return errcode.Errorf(errcode.FencePending, "the directory of site %s has no record of the substitution yet", m.Directory.Site)
	}
	for _, replaced := range deployments.ListReplaced() {
		if !replaced.IsFenced && !replaced.IsAttested {
			return errcode.Errorf(errcode.FencePending, "deletes and writes of names wait until the replaced generation %d of site %s confirms its fence; "+
				"if no client and no node can reach it, run \"haystore admin confirm-unreachable %[2]s\"", replaced.Generation, replaced.Site)
		}
	}
	return nil
}
