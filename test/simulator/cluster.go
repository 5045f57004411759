package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/test/simulator/virtual"
)

const (
	membersPerSite = 5
	secretsMount   = "secrets"
	writeToken     = "SIMULATEDWRITETOKEN0123456"
	writeTokenName = "load"
	readOnlyToken  = "SIMULATEDREADTOKEN01234567"
	adminToken     = "SIMULATEDADMINTOKEN0123456"
	flashSyncTime  = 500 * time.Microsecond
	linkDelay      = 10 * time.Millisecond
	maxClockStep   = 40 * 24 * time.Hour
)

var bothSites = []cluster.Site{cluster.SiteA, cluster.SiteB}

// layout is the hardware and the settings that a seed selects. All timeouts keep their defaults; only sizes, and
// policies that count in days, are scaled down so that every job runs within minutes.
type layout struct {
	nodesPerSite, disksPerNode, rackCount int
	writeReplicaCounts                    [2]int
	hasFlashTier, requiresSignedURLs      bool
	syncTime                              time.Duration
	volumeSize, recordCacheSize           units.Bytes
	convertAfter, eraseDeadline           time.Duration
	wideStripesAfter                      time.Duration
	purgedCacheMaxAge                     time.Duration
}

// chooseWriteReplicaCounts returns the setting of each site. It draws nothing, so a seed has the same scenario with each form.
func chooseWriteReplicaCounts(o options) [2]int {
	switch {
	case o.writeReplicaCount != 0:
		return [2]int{o.writeReplicaCount, o.writeReplicaCount}
	case o.seed%8 == 7:
		return [2]int{3, 2}
	case o.seed%2 == 1:
		return [2]int{3, 3}
	}
	return [2]int{2, 2}
}

func drawLayout() layout {
	drawn := layout{
		nodesPerSite: pickElement([]int{3, 3, 4, 4, 5, 7, 8}), disksPerNode: pickElement([]int{1, 1, 2}), rackCount: pickElement([]int{0, 0, 0, 4}),
		syncTime:   pickElement([]time.Duration{flashSyncTime, 3 * time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond}),
		volumeSize: pickElement([]units.Bytes{64 * units.KiB, 256 * units.KiB, 32 * units.MiB}), recordCacheSize: pickElement([]units.Bytes{0, 0, 64 * units.MiB}),
		convertAfter: drawDuration(5*time.Second, 5*time.Minute), eraseDeadline: drawDuration(40*time.Second, 3*time.Minute),
	}
	drawn.hasFlashTier = drawn.disksPerNode > 1 && rand.N(2) == 0
	drawn.requiresSignedURLs = drawChance(0.25)
	if !drawn.requiresSignedURLs && drawChance(0.5) {
		drawn.purgedCacheMaxAge = time.Hour
	}
	return drawn
}

func (l layout) getTrashRetention() time.Duration { return l.eraseDeadline / 4 }

// formatSite returns the prefix of the names of machines and certificates.
func formatSite(site cluster.Site, generation cluster.SiteGeneration) string {
	if generation == 0 {
		return site.String()
	}
	return fmt.Sprintf("%s%d", site, generation)
}

func (s *simulation) createSiteMachines(site cluster.Site, generation cluster.SiteGeneration) {
	for index := range s.layout.nodesPerSite {
		added := s.addMachine(site, generation, fmt.Sprintf("%s-node%d", formatSite(site, generation), index))
		if s.layout.rackCount > 0 {
			added.rack = fmt.Sprint("rack", index%s.layout.rackCount)
		}
		for range s.layout.disksPerNode {
			added.attachDisk(newDisk(s.layout.syncTime))
		}
	}
	for index := range membersPerSite {
		s.addMachine(site, generation, fmt.Sprintf("%s-member%d", formatSite(site, generation), index)).database = newDatabase()
	}
}

func (s *simulation) addMachine(site cluster.Site, generation cluster.SiteGeneration, name string) *machine {
	added := &machine{simulation: s, name: name, site: site, generation: generation, host: s.network.AddHost(int(site)), disks: map[string]*disk{dataMount: newDisk(flashSyncTime)}}
	s.machines = append(s.machines, added)
	s.logf("%s has the address %s", added, added.host.Address)
	return added
}

func (s *simulation) listMachines(isListed func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !isListed(m) })
}

func (s *simulation) listNodes(sites ...cluster.Site) []*machine {
	return s.listMachines(func(m *machine) bool { return m.isNode() && slices.Contains(sites, m.site) })
}

func (s *simulation) listMembers(site cluster.Site) []*machine {
	return s.listMachines(func(m *machine) bool { return !m.isNode() && m.site == site })
}

// listSiteMembers returns the members in the generation of m, which need not be the current one.
func (s *simulation) listSiteMembers(m *machine) []*machine {
	return slices.DeleteFunc(slices.Concat(s.machines, s.inactiveMachines), func(other *machine) bool {
		return other.isNode() || other.site != m.site || other.generation != m.generation
	})
}

func mapMachines(machines []*machine, getText func(*machine) string) (texts []string) {
	for _, m := range machines {
		texts = append(texts, getText(m))
	}
	return texts
}

func (s *simulation) bootstrapMembers(members []*machine) {
	for _, member := range members {
		environment := member.newEnvironment()
		// No device, so that no time passes and no other fault intervenes.
		environment.DatabaseFS, environment.FS = member.database, mountTable{secretsMount: {s.secrets, &disk{}}}
		s.requireNoError(node.BootstrapDirectory(environment, s.getDirectoryConfig(member)))
	}
}

// backdateCertificates makes those that are issued before restore valid at every simulated wall-clock time.
func backdateCertificates() (restore func()) {
	virtual.MainProcess.SetWallClockOffset(-10 * maxClockStep)
	return func() { virtual.MainProcess.SetWallClockOffset(0) }
}

func (s *simulation) createSecrets() {
	defer backdateCertificates()()
	authority, err := identity.NewAuthority(identity.NewClusterID())
	s.requireNoError(err)
	s.authority, s.secrets = authority, vfs.NewMemory()
	s.writeSecret("authority", authority.Certificate)
	s.writeSecret("tokens", []byte(writeToken+" name="+writeTokenName+"\n"+readOnlyToken+" scopes=read\n"))
	s.writeSecret("admin-tokens", []byte(adminToken))
}

func (s *simulation) writeSecret(name string, content []byte) {
	s.requireNoError(vfs.WriteFileAtomically(s.secrets, "/"+name, content))
}

func (s *simulation) issueCertificates(site cluster.Site, generation cluster.SiteGeneration) {
	defer backdateCertificates()()
	for _, role := range []cluster.Role{cluster.NodeRole, cluster.DirectoryRole} {
		pair, err := s.authority.IssueForGeneration(site, generation, role)
		s.requireNoError(err)
		s.writeSecret(fmt.Sprintf("%s-%s.crt", formatSite(site, generation), role), pair.Certificate)
		s.writeSecret(fmt.Sprintf("%s-%s.key", formatSite(site, generation), role), pair.PrivateKey)
	}
}

func (s *simulation) getProcessConfig(m *machine, role cluster.Role) node.ProcessConfig {
	const directory = "/" + secretsMount + "/"
	getRPCAddress := (*machine).getRPCAddress
	keyPairPath := fmt.Sprintf("%s%s-%s", directory, formatSite(m.site, m.generation), role)
	return node.ProcessConfig{
		Name: m.name, DataDirectory: "/" + dataMount, HTTPListen: m.getAddress(httpPort), RPCListen: getRPCAddress(m),
		DirectoryMembers: mapMachines(s.listSiteMembers(m), getRPCAddress), PeerDirectoryMembers: mapMachines(s.listMembers(m.site.GetPeer()), getRPCAddress),
		Security: node.SecurityConfig{
			AuthorityFile: directory + "authority", CertificateFile: keyPairPath + ".crt", KeyFile: keyPairPath + ".key",
			TokenFile: directory + "tokens", AdminTokenFile: directory + "admin-tokens", EncryptSiteData: true, AllowPlainHTTP: true,
		},
	}
}

func (s *simulation) getNodeConfig(m *machine) node.Config {
	config := node.DefaultConfig()
	config.ProcessConfig, config.Machine, config.Rack = s.getProcessConfig(m, cluster.NodeRole), m.name, m.rack
	config.MemoryLimit, config.Store.CacheSize = 4*units.GiB, s.layout.recordCacheSize
	config.Gateway.RequireSignedURLs, config.Gateway.PurgedCacheMaxAge = s.layout.requiresSignedURLs, units.Duration(s.layout.purgedCacheMaxAge)
	for _, name := range m.listStoreMounts() {
		config.Disks = append(config.Disks, "/"+name)
	}
	if s.layout.hasFlashTier && len(config.Disks) > 1 {
		config.FlashDisks, config.Disks = config.Disks[:1], config.Disks[1:]
	}
	return config
}

func (s *simulation) getDirectoryConfig(m *machine) node.DirectoryConfig {
	config := node.DefaultDirectoryConfig()
	config.ProcessConfig = s.getProcessConfig(m, cluster.DirectoryRole)
	config.Table.GarbageDelay = units.Duration(1000 * time.Hour) // the IDs of the name load have no objects
	if slices.Contains(s.kinds, trimmingKind) {
		config.Table.TrimInterval = units.Duration(trimInterval)
	}
	settings := &config.Directory
	settings.MemberNames = mapMachines(s.listSiteMembers(m), (*machine).String)
	settings.VolumeSize, settings.ConvertMinSize = s.layout.volumeSize, 16*units.KiB
	settings.WriteReplicasPerSite = s.layout.writeReplicaCounts[m.site]
	if slices.Contains(s.kinds, flashCacheKind) {
		settings.FlashFreeShare = 1
	}
	settings.WideStripesAfter = units.Duration(s.layout.wideStripesAfter)
	settings.TrashRetention = units.Duration(s.layout.getTrashRetention())
	settings.ConvertAfter, settings.EraseDeadline = units.Duration(s.layout.convertAfter), units.Duration(s.layout.eraseDeadline)
	return config
}
