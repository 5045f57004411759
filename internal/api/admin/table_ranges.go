package admin

import (
	"context"
	"encoding/hex"
	"net/http"
	"strings"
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
	// rangePageDuration ends a page of ranges well before callTimeout.
	rangePageDuration = time.Second
	maxSplitKeyBytes  = 2048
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

func listTableRanges(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	key, err := hex.DecodeString(r.URL.Query().Get("start"))
	if err != nil {
		return nil, errcode.Errorf(errcode.Invalid, "start: %v", err)
	}
	var page tableRangePage
	for groups, startedAt := rangemap.NewPlain(directory), time.Now(); len(page.Ranges) == 0 || len(key) > 0 && time.Since(startedAt) < rangePageDuration; {
		description, err := rangemap.Call(r.Context(), groups, key, protocol.DescribeTableRange, protocol.RangeKey{Key: key})
		if err != nil {
			return nil, errcode.Errorf(errcode.Unavailable, "range %q: %v", protocol.FormatRangeKey(key), err)
		}
		status := convertNameTable(&description.Status)
		listed := TableRange{
			FirstKey: protocol.FormatRangeKey(description.Bounds.FirstKey), RowCount: status.Rows, IsCounting: description.IsCounting,
			StoredBytes: status.StoredBytes, Leader: status.Leader, Problem: status.Problem,
		}
		for _, member := range description.Status.Members {
			listed.Members = append(listed.Members, strings.TrimPrefix(member.Name, protocol.TableServerPrefix))
		}
		page.Ranges, key = append(page.Ranges, listed), description.Bounds.End
	}
	page.Next = hex.EncodeToString(key)
	return page, nil
}

// ListTableRanges returns the ranges of site in the order of their keys. It fails if one has no leader.
func (c *Client) ListTableRanges(ctx context.Context, site cluster.Site) (ranges []TableRange, _ error) {
	for start := ""; ; {
		page, err := sendToSite[tableRangePage](ctx, c, site, http.MethodGet, tableRangesPath+"?start="+start, nil)
		if err != nil {
			return nil, err
		}
		if ranges, start = append(ranges, page.Ranges...), page.Next; start == "" {
			return ranges, nil
		}
	}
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
