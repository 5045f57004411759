package rpc

import (
	"context"
	"math"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

// The code of a request is zero, or its timeout on a logarithmic scale from 1 ms, rounded up. Version 5 ignores it.
const timeoutCodesPerDoubling = 8

func encodeTimeout(ctx context.Context) errcode.Code {
	deadline, hasDeadline := ctx.Deadline()
	code := 1 + math.Ceil(timeoutCodesPerDoubling*math.Log2(max(time.Until(deadline).Seconds()*1000, 1)))
	if !hasDeadline || code > math.MaxUint8 {
		return 0
	}
	return errcode.Code(code)
}

func decodeTimeout(code errcode.Code) time.Duration {
	return time.Duration(math.Ceil(math.Exp2(float64(code-1)/timeoutCodesPerDoubling) * float64(time.Millisecond)))
}
