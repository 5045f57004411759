package admin

import (
	"context"
	"encoding/hex"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	tableRangesPath = "/table-ranges"
	tableSplitsPath = "/table-splits"
	// rangePageTimeout ends a page of ranges before callTimeout.
	rangePageTimeout = callTimeout - time.Second
	maxSplitKeyBytes = 2048
)

// TableRange is one site's group of a range of the name table.
type TableRange struct {
	// FirstKey is BUCKET/KEY, a prefix of that, or "" in the first range.
	FirstKey string `json:"first_key"`
	// RowCount includes buckets, uploads, parts and garbage. It is an estimate while IsCounting is set, after a split.
	RowCount    int64    `json:"row_count"`
	IsCounting  bool     `json:"counting,omitempty"`
	StoredBytes int64    `json:"stored_bytes"`
	Leader      string   `json:"leader"`
	Members     []string `json:"members"`
	Problem     string   `json:"problem,omitempty"`
}

// tableRangePage continues at the key Next, in hexadecimal, unless that is empty.
type tableRangePage struct {
	Ranges []TableRange `json:"ranges"`
	Next   string       `json:"next,omitempty"`
}

type splitRequest struct {
	// Key is BUCKET/KEY.
	Key string `json:"key"`
}

// visitRangePage calls the leaders of one page of ranges at the same time. The failure of one is its TableRange.Problem,
// unless it is the whole table.
func visitRangePage(r *http.Request, directory *rpc.DirectoryClient, call func(context.Context, *rangemap.Plain, []byte) (TableRange, protocol.RangeBounds, error)) (any, error) {
	start, err := hex.DecodeString(r.URL.Query().Get("start"))
	if err != nil {
		return nil, errcode.Errorf(errcode.Invalid, "start: %v", err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), rangePageTimeout)
	defer cancel()
	groups, interval := rangemap.NewPlain(directory), protocol.RangeBounds{FirstKey: start}
	if err := groups.Refresh(ctx, start); err != nil && len(start) > 0 { // a directory of cluster version 5 has one range
		return nil, err
	}
	interval.End = groups.GetCachedEnd()
	var mutex sync.Mutex
	rangesByKey := map[string]TableRange{}
	err = groups.VisitRanges(ctx, interval, -1, func(ctx context.Context, key []byte) (protocol.RangeBounds, error) {
		visited, bounds, err := call(ctx, groups, key)
		if err != nil {
			if bounds = groups.GuessBounds(key); bounds.IsWhole() {
				return bounds, err
			}
			if visited.Problem = err.Error(); errcode.GetCode(err) == errcode.NotLeader || ctx.Err() != nil {
				visited.Problem = "no leader has answered; start its table servers"
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		visited.FirstKey = protocol.FormatRangeKey(key)
		rangesByKey[string(key)] = visited
		return bounds, nil
	})
	page := tableRangePage{Next: hex.EncodeToString(interval.End)}
	for _, key := range slices.Sorted(maps.Keys(rangesByKey)) {
		page.Ranges = append(page.Ranges, rangesByKey[key])
	}
	return page, err
}

func listTableRanges(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	return visitRangePage(r, directory, func(ctx context.Context, groups *rangemap.Plain, key []byte) (TableRange, protocol.RangeBounds, error) {
		description, err := rangemap.Call(ctx, groups, key, protocol.DescribeTableRange, protocol.RangeKey{Key: key})
		status := convertNameTable(&description.Status)
		listed := TableRange{RowCount: status.Rows, IsCounting: description.IsCounting, StoredBytes: status.StoredBytes, Leader: status.Leader, Problem: status.Problem}
		for _, member := range description.Status.Members {
			listed.Members = append(listed.Members, strings.TrimPrefix(member.Name, protocol.TableServerPrefix))
		}
		return listed, description.Bounds, err
	})
}

func (c *Client) collectRangePages(ctx context.Context, site cluster.Site, method, path string) (ranges []TableRange, _ error) {
	for start := ""; ; {
		page, err := sendToSite[tableRangePage](ctx, c, site, method, path+"?start="+start, nil)
		if err != nil {
			return nil, err
		}
		if ranges, start = append(ranges, page.Ranges...), page.Next; start == "" {
			return ranges, nil
		}
	}
}

// ListTableRanges returns the ranges of site in the order of their keys.
func (c *Client) ListTableRanges(ctx context.Context, site cluster.Site) ([]TableRange, error) {
	return c.collectRangePages(ctx, site, http.MethodGet, tableRangesPath)
}

func splitTableRange(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	request, err := decodeBody[splitRequest](r)
	if err != nil {
		return nil, err
	}
	bucket, name, hasName := strings.Cut(strings.TrimPrefix(request.Key, protocol.ObjectNamePrefix), "/")
	if !hasName || bucket == "" || strings.Contains(request.Key, "\x00") || len(request.Key) > maxSplitKeyBytes {
		return nil, errcode.Errorf(errcode.Invalid, "the key is %.100q, expected BUCKET/KEY of at most %d bytes", request.Key, maxSplitKeyBytes)
	}
	key := []byte(string(protocol.ObjectRowPrefix) + bucket + "\x00" + name)
	return rangemap.Call(r.Context(), rangemap.NewPlain(directory), key, protocol.SplitTableRange, protocol.RangeKey{Key: key})
}

// SplitTableRange returns once key, which is BUCKET/KEY, starts a range in both sites.
func (c *Client) SplitTableRange(ctx context.Context, site cluster.Site, key string) error {
	return c.sendChange(ctx, site, http.MethodPut, tableSplitsPath, splitRequest{key})
}
