package discovery

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	fileName     = "members"
	headerPrefix = "haystore members 1 "
	// A directory is asked every refreshInterval, and every checkInterval while calls to it fail.
	refreshInterval = 5 * time.Second
	checkInterval   = 500 * time.Millisecond
	// fetchTimeout lets a call get past nine silent addresses.
	fetchTimeout = 3 * time.Second
)

// Options are the dependencies of a Tracker.
type Options struct {
	FS            vfs.FS
	DataDirectory string
	// The clients have the configured addresses when the Tracker is opened.
	Directory, PeerDirectory *rpc.DirectoryClient
	Logger                   *slog.Logger
}

// Tracker sets the members of two directory clients.
type Tracker struct {
	// IsMember makes the process poll the other site, and announce its own to it. It may be cleared before Run.
	IsMember bool

	options Options
	sites   [2]*trackedSite

	mutex sync.Mutex
	saved []byte
	// clusterVersion is zero before cluster.Version6.
	clusterVersion atomic.Uint32
}

type trackedSite struct {
	client *rpc.DirectoryClient
	seeds  []string
	// Tracker.mutex guards the site's last announcement, the outcome of the last refresh, and the time of the last successful one.
	announced  []string
	isSilent   bool
	answeredAt time.Time
}

// Open gives the clients the members in the file, if there is one.
func Open(options Options) *Tracker {
	t := &Tracker{options: options, IsMember: options.Directory.Client.GetIdentity().Role == cluster.DirectoryRole}
	stored, err := t.loadFile()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("ignoring the saved directory members", "error", err)
	}
	t.getCredentials().RaisePeerGeneration(stored.PeerGeneration)
	t.RecordClusterVersion(stored.ClusterVersion)
	for _, client := range []*rpc.DirectoryClient{options.Directory, options.PeerDirectory} {
		t.sites[client.Site] = &trackedSite{client: client, seeds: client.ListAddresses()}
		// The seeds may be newer than the file.
		client.SetAddresses(mergeAddresses(stored.Sites[client.Site], client.ListAddresses()))
	}
	return t
}

// RecordClusterVersion takes the committed version, which the next refresh saves.
func (t *Tracker) RecordClusterVersion(version cluster.Version) {
	if version < cluster.Version6 { // older builds refuse a file with the field
		version = 0
	}
	t.clusterVersion.Store(uint32(version))
}

// GetClusterVersion returns the last recorded version, also of an earlier process, or zero before cluster.Version6.
func (t *Tracker) GetClusterVersion() cluster.Version {
	return cluster.Version(t.clusterVersion.Load())
}

func (t *Tracker) getCredentials() *identity.Credentials {
	return t.options.Directory.Client.GetCredentials()
}

func mergeAddresses(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// Run follows both directories until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	own := t.options.Directory.Client.GetIdentity()
	var loops sync.WaitGroup
	defer loops.Wait()
	if t.IsMember {
		loops.Go(func() {
			for ; ctx.Err() == nil; wakeup.Sleep(ctx, refreshInterval) {
				t.announceMembers(ctx)
			}
		})
	}
	for _, site := range t.sites {
		// A node hears of the other site from its own directory, so that a site's nodes do not all call across the link.
		isPolled := site.client.Site == own.Site || t.IsMember
		loops.Go(func() { t.followSite(ctx, site, func() bool { return isPolled || t.isSilent(t.sites[own.Site]) }) })
	}
}

func (t *Tracker) followSite(ctx context.Context, site *trackedSite, isPolled func() bool) {
	for hasFailed := false; ctx.Err() == nil; {
		timeout := refreshInterval
		if (hasFailed || isPolled()) && !t.refreshSite(ctx, site) && isPolled() {
			hasFailed, timeout = true, 0
		}
		if hasFailed {
			wakeup.Sleep(ctx, checkInterval)
		}
		hasFailed = site.client.AwaitFailure(ctx, timeout)
	}
}

func (t *Tracker) announceMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	own := t.options.Directory
	var calls sync.WaitGroup
	for _, member := range t.options.PeerDirectory.ListMembers() {
		calls.Go(func() { _, _ = rpc.Call(ctx, own.Client, member, protocol.AnnounceMembers, own.ListAddresses()) }) // repeated anyway
	}
	calls.Wait()
}

// RegisterHandlers makes a directory member's server take the other site's announcements, as further seeds. It ignores them while
// hasPeer is false, because they may then come from a replaced site.
func (t *Tracker) RegisterHandlers(server *rpc.Server, hasPeer func() bool) {
	rpc.Handle(server, protocol.AnnounceMembers, func(_ context.Context, addresses []string) (protocol.Empty, error) {
		if !hasPeer() {
			return protocol.Empty{}, nil
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.sites[t.options.PeerDirectory.Site].announced = addresses
		return protocol.Empty{}, nil
	})
}

func (t *Tracker) isSilent(site *trackedSite) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return site.isSilent
}

// refreshSite reports whether a member of the site answered.
func (t *Tracker) refreshSite(ctx context.Context, site *trackedSite) bool {
	peerLifetime := t.getCredentials().WatchPeerGeneration()
	addresses := site.client.ListAddresses()
	t.mutex.Lock()
	if site.isSilent {
		addresses = mergeAddresses(addresses, slices.Concat(site.seeds, site.announced))
	}
	t.mutex.Unlock()
	response, isAnswered := fetchMembers(ctx, site.client, addresses)
	addresses = mergeAddresses(response.Sites[site.client.Site], nil)
	if isAnswered && !slices.Equal(addresses, site.client.ListAddresses()) {
		// Members may advertise names that this machine cannot reach, while its seeds are other names of the same members.
		if _, areReachable := fetchMembers(ctx, site.client, addresses); !areReachable {
			addresses = nil
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if site.isSilent = !isAnswered || peerLifetime.Err() != nil; site.isSilent { // the response may name a replaced site
		return false
	}
	site.answeredAt = time.Now()
	site.client.SetAddresses(addresses)
	other := t.sites[site.client.Site.GetPeer()]
	isNewer := other.isSilent || time.Since(other.answeredAt) > 2*refreshInterval
	if credentials := t.getCredentials(); site.client == t.options.Directory {
		isNewer = credentials.RaisePeerGeneration(response.PeerGeneration) || isNewer && reflect.DeepEqual(response.PeerGeneration, credentials.ExportPeerGeneration())
	}
	if isNewer {
		other.client.SetAddresses(response.Sites[other.client.Site])
	}
	if err := t.saveFile(); err != nil {
		t.options.Logger.Warn("cannot save the directory members", "error", err)
	}
	return true
}

func fetchMembers(ctx context.Context, directory *rpc.DirectoryClient, addresses []string) (_ protocol.MemberAddresses, isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	if !slices.Equal(addresses, directory.ListAddresses()) {
		directory = rpc.NewDirectoryClient(directory.Client, directory.Site, addresses)
	}
	response, err := rpc.CallDirectory(ctx, directory, protocol.GetMembers, protocol.Empty{})
	return response, err == nil && len(response.Sites[directory.Site]) > 0
}

func (t *Tracker) getPath() string { return filepath.Join(t.options.DataDirectory, fileName) }

func (t *Tracker) getHeader() []byte {
	return []byte(headerPrefix + t.options.Directory.Client.GetIdentity().String() + "\n")
}

func (t *Tracker) loadFile() (stored protocol.MemberAddresses, err error) {
	return readFile(t.options.FS, t.getPath(), t.getHeader())
}

// ReadSavedMembers returns the addresses that the process with dataDirectory has saved.
func ReadSavedMembers(dataDirectory string) (protocol.MemberAddresses, error) {
	return readFile(vfs.OS{}, filepath.Join(dataDirectory, fileName), []byte(headerPrefix))
}

func readFile(fileSystem vfs.FS, path string, expectedPrefix []byte) (stored protocol.MemberAddresses, _ error) {
	contents, err := vfs.ReadFile(fileSystem, path)
	if err != nil {
		return stored, err
	}
	_, frame, _ := bytes.Cut(contents, []byte("\n"))
	if !bytes.HasPrefix(contents, expectedPrefix) || len(frame) < crc32.Size || binary.LittleEndian.Uint32(frame) != needle.UpdateChecksum(0, frame[crc32.Size:]) {
		return stored, errors.New(path + " is damaged, or of another version or cluster")
	}
	err = codec.DecodeRecord(frame[crc32.Size:], &stored)
	return stored, err
}

func (t *Tracker) saveFile() error {
	current := protocol.MemberAddresses{PeerGeneration: t.getCredentials().ExportPeerGeneration(), ClusterVersion: t.GetClusterVersion()}
	for index, site := range t.sites {
		current.Sites[index] = site.client.ListAddresses()
	}
	body, err := cbor.Marshal(current)
	contents := append(binary.LittleEndian.AppendUint32(t.getHeader(), needle.UpdateChecksum(0, body)), body...)
	if err != nil || bytes.Equal(contents, t.saved) {
		return err
	}
	if err := vfs.WriteFileAtomically(t.options.FS, t.getPath(), contents); err != nil {
		return err
	}
	t.saved = contents
	t.options.Logger.Info("saved the directory members", "site_a", current.Sites[0], "site_b", current.Sites[1])
	return nil
}
