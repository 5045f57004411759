package state

import "github.com/mipic/haystore/internal/cluster/metadata"

// ListRetryLinks returns all links of metadata.RetryGroupVolume.
func (v View) ListRetryLinks() (links []metadata.CopyLink, err error) {
	prefix := makeKey(prefixCopyLink, uint64(metadata.RetryGroupVolume))
	err = v.scanKeys(prefix, prefix, func(_, value []byte) (bool, error) { return true, appendDecoded(&links, value) })
	return links, err
}
