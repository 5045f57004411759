package state

import (
	"bytes"
	"errors"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func makeSkippedStoreKey(site cluster.Site, name string) []byte {
	return append([]byte{prefixSkippedStore, byte(site)}, name...)
}

func (t *transaction) mergeSkippedStores(stores []metadata.SkippedStore) {
	for _, store := range stores {
		if key := makeSkippedStoreKey(store.Site, store.Name); store.IsSettled || !t.hasKey(key) {
			t.setRecord(key, store)
		}
	}
}

// SettleSkippedStores records that skipped stores of this site have reported all their disks.
type SettleSkippedStores struct {
	Names []string `cbor:"Names"`
}

func (c SettleSkippedStores) applyTo(t *transaction) error {
	for _, name := range c.Names {
		t.settleSkippedStore(name)
	}
	return nil
}

// settleSkippedStore does nothing for a store that no restore has skipped.
func (t *transaction) settleSkippedStore(name string) (wasSkipped bool) {
	site := t.meta.Incarnation.GetSite()
	if wasSkipped = t.hasKey(makeSkippedStoreKey(site, name)); wasSkipped {
		settled := []metadata.SkippedStore{{Site: site, Name: name, IsSettled: true}}
		t.mergeSkippedStores(settled)
		t.appendOutbox(metadata.SyncRecords{SkippedStores: settled})
	}
	return wasSkipped
}

// ListSkippedStores returns those of both sites, including the settled ones.
func (v View) ListSkippedStores() (stores []metadata.SkippedStore, err error) {
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		prefix, end := makeSkippedStoreKey(site, ""), makeSkippedStoreKey(site, metadata.RestoreRecordPrefix)
		err = errors.Join(err, v.scanKeys(prefix, prefix, func(key, value []byte) (bool, error) {
			if bytes.HasPrefix(key, end) {
				return false, nil
			}
			return true, appendDecoded(&stores, value)
		}))
	}
	return stores, err
}
