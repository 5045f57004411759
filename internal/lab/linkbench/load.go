package linkbench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/devcluster/packetcluster"
	"github.com/mipic/haystore/internal/lab/devcluster/packetlink"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const uploadTimeout = time.Minute

// getRandomBytes returns the bytes of which every upload sends a range.
var getRandomBytes = sync.OnceValue(func() []byte {
	content := make([]byte, 2*largeSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
})

// upload is one attempt, which is never retried. Its latency counts from the intended start.
type upload struct {
	content []byte
	start   time.Time
	latency time.Duration
	id      string
	err     error
}

// sendUploads starts uploads at Poisson-distributed times until end, and waits for them.
func sendUploads(ctx context.Context, deployed *packetcluster.Cluster, c benchmarkCase, seed uint64, end time.Time) []*upload {
	nodes := deployed.Nodes[cluster.SiteA]
	gatewayCount, rate := c.getLoad(len(nodes))
	random := rand.New(rand.NewPCG(seed, 0))
	var uploads []*upload
	var running sync.WaitGroup
	defer running.Wait()
	for next := time.Now(); next.Before(end) && ctx.Err() == nil; {
		u := &upload{content: getRandomBytes()[random.IntN(largeSize):][:c.mix.drawSize(random)], start: next}
		node := nodes[random.IntN(gatewayCount)]
		uploads = append(uploads, u)
		wakeup.SleepUntil(next)
		running.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
			defer cancel()
			u.id, u.err = deployed.UploadObject(ctx, cluster.SiteA, node, u.content)
			u.latency = time.Since(u.start)
		})
		next = next.Add(time.Duration(random.ExpFloat64() / rate / float64(gatewayCount) * float64(time.Second)))
	}
	return uploads
}

// verifyUploads reads every acknowledged upload through the last node of site b.
func verifyUploads(ctx context.Context, deployed *packetcluster.Cluster, uploads []*upload) error {
	nodes := deployed.Nodes[cluster.SiteB]
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(4)
	for _, u := range uploads {
		if u.err != nil {
			continue
		}
		reads.Go(func() error {
			content, err := deployed.SendRequest(ctx, cluster.SiteB, http.MethodGet, nodes[len(nodes)-1].URL+"/v1/objects/"+u.id, nil)
			if err == nil && !bytes.Equal(content, u.content) {
				return fmt.Errorf("object %s differs from its upload", u.id)
			}
			return err
		})
	}
	return reads.Wait()
}

// competitor is a bulk TCP connection from site a to site b.
type competitor struct{ receivedBytes atomic.Int64 }

func (c *competitor) Write(received []byte) (int, error) {
	c.receivedBytes.Add(int64(len(received)))
	return len(received), nil
}

// startFlow sends until ctx ends.
func (c *competitor) startFlow(ctx context.Context, link *packetlink.Link) error {
	listener, err := link.Listen(cluster.SiteB)
	if err != nil {
		return err
	}
	defer listener.Close()
	sender, err := link.Dial(ctx, cluster.SiteA, listener.Addr().String())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = sender.Close() })
	receiver, err := listener.Accept()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = receiver.Close() })
	go func() { _, _ = io.Copy(sender, rand.NewChaCha8([32]byte{})) }()
	go func() { _, _ = io.Copy(c, receiver) }()
	return nil
}
