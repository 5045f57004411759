package reader

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// One copy of a hot clip for each of n gateways would saturate its holders' network. So the gateways form groups of
// cbrt(n), which read it from their first member, the distributor. The distributors form such groups too, and only the
// first of those read from a holder. See journal/decisions/gateway/viral-clips.md.

func (q Query) isDistributable() bool { return q.Layout.ContentLength >= minSharedBytes }

// fetchForCache takes the query for a whole needle, or a probe.
func (r *Reader) fetchForCache(query Query) (record buffer.Ref, isHot bool, err error) {
	var result Result
	ctx := context.Background()
	err = r.readFromSources(ctx, query, scope{withRemote: true, refusesHot: query.isDistributable()}, &result)
	if errors.Is(err, errcode.ErrHot) {
		// The validity of the distributor's cache entry must not add to that of this one.
		if err = r.readFromSources(ctx, query.narrowToProbe(), scope{withRemote: true}, &Result{}); err == nil {
			err = r.readFromSources(ctx, query, scope{withRemote: true, distributor: r.findDistributor(query.Needle)}, &result)
		}
		isHot = true
	}
	return result.record, isHot || result.IsHot, r.noteDeletion(query.Needle, err)
}

// findDistributor returns nil if this gateway has to read from a holder. Gateways whose lists of nodes differ
// form a chain, which ends because a distributor never has a higher name than its group.
func (r *Reader) findDistributor(needle cluster.NeedleKey) *cluster.Node {
	gateways := slices.DeleteFunc(r.options.Routes.ListNodes(), func(record *metadata.NodeRecord) bool {
		return record.Node.URL == "" || record.Health != cluster.Healthy
	})
	slices.SortFunc(gateways, func(a, b *metadata.NodeRecord) int { return strings.Compare(a.Node.Name, b.Node.Name) })
	ownIndex := slices.IndexFunc(gateways, func(record *metadata.NodeRecord) bool { return record.Node.Name == r.options.Node.Name })
	if ownIndex < 0 {
		return nil
	}
	// The needle shifts the bounds of the groups, so that each needle has other distributors.
	fanOut := uint64(math.Cbrt(float64(len(gateways))))
	position := uint64(ownIndex) + uint64(needle.Volume)%(fanOut*fanOut) + uint64(needle.Sequence)
	indexInGroup := min(int(cmp.Or(position%fanOut, position%(fanOut*fanOut))), ownIndex)
	if indexInGroup == 0 {
		return nil
	}
	return &gateways[ownIndex-indexInGroup].Node
}

// ReadForGroup serves protocol.ReadHotNeedle.
func (r *Reader) ReadForGroup(ctx context.Context, query Query) (record buffer.Ref, isHot bool, err error) {
	if !query.isWhole() {
		return record, false, errcode.Errorf(errcode.Invalid, "content span %+v is not the whole of layout %+v", query.Content, query.Layout)
	}
	var result Result
	query.MaxWait = 0 // a refusal would send the whole group to the holders
	err = r.ReadNeedle(ctx, query, &result)
	return result.record, true, err
}
