package transfer

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
)

const progressInterval = 200 * time.Millisecond

// progress draws a bar, of bytes or else of tasks, and prints messages above it. Tasks only add to counters.
type progress struct {
	taskCount, byteCount atomic.Int64
	stopped              chan struct{}
	drawing              sync.WaitGroup

	mutex  sync.Mutex
	output io.Writer
	bar    *progressbar.ProgressBar // nil if hidden
}

func (b Batch) startProgress(tasks []task) *progress {
	p := &progress{output: b.Messages, stopped: make(chan struct{})}
	if !b.ShowsProgress || len(tasks) == 0 {
		return p
	}
	var total int64
	for _, task := range tasks {
		total += task.size
	}
	position := &p.byteCount
	if total == 0 {
		total, position = int64(len(tasks)), &p.taskCount
	}
	p.bar = progressbar.NewOptions64(total, progressbar.OptionSetWriter(b.Messages), progressbar.OptionSetWidth(20),
		progressbar.OptionShowBytes(position == &p.byteCount), progressbar.OptionSetRenderBlankState(true), progressbar.OptionClearOnFinish())
	p.drawing.Go(func() {
		for {
			select {
			case <-p.stopped:
				_ = p.bar.Clear()
				return
			case <-time.After(progressInterval):
				p.mutex.Lock()
				p.bar.Describe(fmt.Sprintf("%d/%d", p.taskCount.Load(), len(tasks)))
				_ = p.bar.Set64(position.Load()) // a failure to draw must not end the transfer
				p.mutex.Unlock()
			}
		}
	})
	return p
}

// startTask returns functions that advance the bar by exactly size in total, however often the task retries.
func (p *progress) startTask(size int64) (addBytes func(int), finish func()) {
	var reported atomic.Int64
	advance := func(count int64) {
		after := reported.Add(count)
		p.byteCount.Add(min(after, size) - min(after-count, size))
	}
	return func(count int) { advance(int64(count)) }, func() {
		advance(size)
		p.taskCount.Add(1)
	}
}

func (p *progress) printMessage(message any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bar != nil {
		_ = p.bar.Clear()
	}
	fmt.Fprintln(p.output, message)
}

func (p *progress) stop() {
	close(p.stopped)
	p.drawing.Wait()
}
