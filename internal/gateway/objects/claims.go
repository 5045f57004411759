package objects

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
)

// partClaim keeps the directory's collector away from one part of an upload in progress.
type partClaim struct {
	// key is valid once appended is closed. It is zero if the append failed.
	key      cluster.NeedleKey
	appended chan struct{}
}

// partClaims holds the claims of a process's uploads. The zero value is empty.
type partClaims struct {
	mutex  sync.Mutex
	claims map[*partClaim]struct{}
}

// addClaim must precede the append of the part.
func (p *partClaims) addClaim() *partClaim {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.claims == nil {
		p.claims = map[*partClaim]struct{}{}
	}
	claim := &partClaim{appended: make(chan struct{})}
	p.claims[claim] = struct{}{}
	return claim
}

// removeClaims must follow the append of the upload's manifest, or its failure.
func (p *partClaims) removeClaims(claims []*partClaim) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, claim := range claims {
		delete(p.claims, claim)
	}
}

// ListPartsInUse returns every part that a store held before the call and that a later manifest may name.
func (s *Service) ListPartsInUse(ctx context.Context) (parts []cluster.NeedleKey, _ error) {
	p := &s.claims
	p.mutex.Lock()
	claims := slices.Collect(maps.Keys(p.claims))
	p.mutex.Unlock()
	for _, claim := range claims {
		select {
		case <-claim.appended:
			parts = append(parts, claim.key)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return parts, nil
}
