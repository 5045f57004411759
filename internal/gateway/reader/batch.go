package reader

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// batchMaxWait is accepted by any healthy disk that is idle, or about to finish its only operation.
	batchMaxWait = 20 * time.Millisecond
	// The delay between two attempts doubles from batchMaxWait to maxBatchBackoff.
	maxBatchBackoff = 640 * time.Millisecond
	// After batchYieldTime a read joins the queue like any other, so that a saturated disk starves none.
	batchYieldTime = 5 * time.Second
)

// readForBatch waits in the gateway until a holder's disk has no queue, since a disk serves its reads in any order.
func (r *Reader) readForBatch(ctx context.Context, query Query, result *Result) error {
	yielding := query
	yielding.MaxWait = batchMaxWait
	for end, backoff := time.Now().Add(batchYieldTime), batchMaxWait; time.Now().Before(end); backoff = min(2*backoff, maxBatchBackoff) {
		err := r.readInScope(ctx, yielding, scope{withRemote: true, isBatch: true}, result)
		if err == nil || errors.Is(err, errcode.ErrDeleted) || ctx.Err() != nil {
			return err
		}
		if errcode.GetCode(err) != errcode.Busy {
			break
		}
		wakeup.Sleep(ctx, backoff/2+rand.N(backoff))
	}
	return r.readInScope(ctx, query, scope{withRemote: true, isBatch: true}, result)
}
