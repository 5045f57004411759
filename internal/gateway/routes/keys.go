package routes

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// keyTimeout applies to each of the two directories.
const keyTimeout = 700 * time.Millisecond

// ErrUnknownKey is evidence that no ID was ever issued under a key.
var ErrUnknownKey = errors.New("no directory has generated the key")

// Key is a MAC key, ready for use.
type Key struct {
	Signer *objectid.Signer
	// URLSecret signs read URLs. It is derived from the key, so that every gateway of both sites has it.
	URLSecret [sha256.Size]byte

	source      cluster.Key
	incarnation cluster.Incarnation
}

// GetSource returns the key as the directories store it.
func (k *Key) GetSource() cluster.Key { return k.source }

// keyFetch is one GetKeys call to each directory, because either may be rolled back or replaced.
type keyFetch struct {
	// done has a channel for each number of calls that have ended. err is valid once the last is closed.
	done [2]chan struct{}
	err  error
}

// keyring only grows.
type keyring struct {
	// keys is replaced under mutex, never modified.
	keys atomic.Pointer[[]*Key]
	// lostKeys has each cluster.Incarnation of protocol.GetKeysResponse.LostKeys.
	lostKeys sync.Map
	// These are from the last protocol.GetKeysResponse of this site's directory, and of the other's.
	mayLackEarlierKeys, hasSkippedStores [2]atomic.Bool

	mutex sync.Mutex
	// nextFetch has not been sent yet. A call in flight may miss a key that a later request needs.
	nextFetch  *keyFetch
	isFetching bool
}

func (k *keyring) listKeys() []*Key {
	if keys := k.keys.Load(); keys != nil {
		return *keys
	}
	return nil
}

func (k *keyring) findKey(incarnation cluster.Incarnation) *Key {
	for _, key := range k.listKeys() {
		if key.incarnation == incarnation {
			return key
		}
	}
	return nil
}

func (k *keyring) addKeys(sources []cluster.Key) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, source := range sources {
		key := &Key{Signer: objectid.NewSigner(source), source: source, incarnation: source.GetIncarnation()}
		if k.findKey(key.incarnation) == nil {
			derivation := hmac.New(sha256.New, source.Secret[:])
			derivation.Write([]byte("haystore signed URL secret, version 1"))
			derivation.Sum(key.URLSecret[:0])
			k.keys.Store(new(append(slices.Clone(k.listKeys()), key)))
		}
	}
}

// HasKey reports whether FindKey returns without a call.
func (m *Map) HasKey(volume cluster.VolumeID) bool {
	return m.keyring.findKey(volume.GetIncarnation()) != nil
}

// FindKey returns the key of a volume's IDs, or ErrUnknownKey. Any other error proves nothing.
func (m *Map) FindKey(volume cluster.VolumeID) (*Key, error) { return m.FindKeyUnless(volume, nil) }

// FindKeyUnless is FindKey, but stops waiting for the directories once linkDown is closed.
func (m *Map) FindKeyUnless(volume cluster.VolumeID, linkDown <-chan struct{}) (*Key, error) {
	if key := m.keyring.findKey(volume.GetIncarnation()); key != nil {
		return key, nil
	}
	err := m.awaitKeyFetch(linkDown, func() bool { return m.keyring.findKey(volume.GetIncarnation()) != nil })
	if key := m.keyring.findKey(volume.GetIncarnation()); key != nil {
		return key, nil
	}
	if err != nil {
		return nil, fmt.Errorf("fetch keys: %w", err)
	}
	if _, isLost := m.keyring.lostKeys.Load(volume.GetIncarnation()); isLost {
		return nil, fmt.Errorf("both directories have lost the key of volume %s: restore a backup", volume)
	}
	if flags := &m.keyring.mayLackEarlierKeys; flags[0].Load() && flags[1].Load() {
		return nil, fmt.Errorf("both directories are new, and may have lost the key of volume %s: restore a backup if they have replaced others, or else run \"haystore admin confirm-new-cluster\"", volume)
	}
	if flags := &m.keyring.hasSkippedStores; flags[0].Load() || flags[1].Load() {
		return nil, fmt.Errorf("a store that the restore skipped may hold volume %s, whose key is unknown: start or remove that store", volume)
	}
	return nil, ErrUnknownKey
}

// RefreshKeys returns nil once ListKeys has every key that existed before the call. It stops waiting once linkDown is
// closed, because two fetches from silent directories take longer than P4 allows.
func (m *Map) RefreshKeys(linkDown <-chan struct{}) error {
	return m.awaitKeyFetch(linkDown, func() bool { return false })
}

// awaitKeyFetch does not wait for the second directory if isSatisfied holds after the first.
func (m *Map) awaitKeyFetch(linkDown <-chan struct{}, isSatisfied func() bool) error {
	fetch := m.joinKeyFetch()
	for _, done := range fetch.done {
		select {
		case <-done:
		case <-linkDown:
			return errcode.Errorf(errcode.LinkDown, "the other site is unreachable")
		}
		if isSatisfied() {
			return nil
		}
	}
	return fetch.err
}

func (m *Map) joinKeyFetch() *keyFetch {
	ring := &m.keyring
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	if ring.nextFetch == nil {
		ring.nextFetch = &keyFetch{done: [2]chan struct{}{make(chan struct{}), make(chan struct{})}}
	}
	if !ring.isFetching {
		ring.isFetching = true
		go m.runKeyFetches()
	}
	return ring.nextFetch
}

func (m *Map) runKeyFetches() {
	ring := &m.keyring
	for {
		ring.mutex.Lock()
		fetch := ring.nextFetch
		ring.nextFetch, ring.isFetching = nil, fetch != nil
		ring.mutex.Unlock()
		if fetch == nil {
			return
		}
		results := make(chan error)
		for index, directory := range []*rpc.DirectoryClient{m.options.Directory, m.options.PeerDirectory} {
			go func() { results <- m.fetchKeys(directory, index) }()
		}
		for _, done := range fetch.done {
			fetch.err = errors.Join(fetch.err, <-results)
			close(done)
		}
	}
}

func (m *Map) fetchKeys(directory *rpc.DirectoryClient, index int) error {
	ctx, cancel := context.WithTimeout(context.Background(), keyTimeout)
	defer cancel()
	response, err := rpc.CallDirectory(ctx, directory, protocol.GetKeys, protocol.Empty{})
	m.keyring.addKeys(response.Keys)
	if err == nil {
		m.keyring.mayLackEarlierKeys[index].Store(response.MayLackEarlierKeys)
		m.keyring.hasSkippedStores[index].Store(response.HasSkippedStores)
	}
	for _, incarnation := range response.LostKeys {
		m.keyring.lostKeys.Store(incarnation, struct{}{})
	}
	return err
}
