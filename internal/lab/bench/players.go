package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	playerBytesPerSecond = 50_000
	// maxPlayTime is how long a player reads at most before it seeks.
	maxPlayTime = 20 * time.Second
)

var errSeek = errors.New("the player has closed its connection")

// RunPlayers has playerCount slow clients read the first remembered object for the configured duration. Each requests an
// open-ended range, reads it for a random time, and seeks. The latency of RangeRead is that of the first bytes.
// The configured timeout must exceed maxPlayTime.
func (g *Generator) RunPlayers(ctx context.Context, playerCount int) *Result {
	recorder, clip := newRecorder(g.config, 0, time.Now()), g.workload.listObjects()[0]
	ctx, cancel := context.WithDeadline(ctx, recorder.end)
	defer cancel()
	var players sync.WaitGroup
	for range playerCount {
		players.Go(func() {
			for wakeup.Sleep(ctx, rand.N(g.config.Duration/4)); ctx.Err() == nil; {
				g.playClip(ctx, clip, recorder)
			}
		})
	}
	players.Wait()
	return recorder.result
}

func (g *Generator) playClip(ctx context.Context, clip *object, recorder *recorder) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(maxPlayTime))
	defer cancel()
	offset := rand.N(clip.payload.Size)
	body := &playback{ctx: ctx, recorder: recorder, startedAt: time.Now(), verifier: verifier{payload: clip.payload, offset: offset, end: clip.payload.Size}}
	server, err := g.router.PickGateway()
	if err == nil {
		request := Request{Method: http.MethodGet, Path: clip.Path, Header: fmt.Sprintf("Range: bytes=%d-\r\n", offset)}
		err = server.send(request, func(header *fasthttp.ResponseHeader) (io.Writer, error) {
			switch status := header.StatusCode(); {
			case status == http.StatusPartialContent:
				return body, checkHeader(header, operation{class: RangeRead, object: clip, offset: offset, length: clip.payload.Size - offset})
			case status < http.StatusInternalServerError:
				return nil, fmt.Errorf("%w: status %d, expected 206", ErrWrongAnswer, status)
			default:
				return nil, StatusError(status)
			}
		})
	}
	if err != nil && !errors.Is(err, errSeek) {
		recorder.recordOutcome(RangeRead, body.startedAt, 0, outcome{err: err})
	}
}

// playback verifies a response body at playerBytesPerSecond, until ctx ends.
type playback struct {
	ctx        context.Context
	recorder   *recorder
	verifier   verifier
	startedAt  time.Time
	hasStarted bool
}

func (p *playback) Write(data []byte) (int, error) {
	if _, err := p.verifier.Write(data); err != nil {
		return 0, err
	}
	if !p.hasStarted {
		p.hasStarted = true
		p.recorder.recordOutcome(RangeRead, p.startedAt, 0, outcome{})
	}
	if wakeup.Sleep(p.ctx, time.Duration(len(data))*time.Second/playerBytesPerSecond); p.ctx.Err() != nil {
		return 0, errSeek
	}
	return len(data), nil
}
