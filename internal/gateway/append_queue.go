package gateway

import "time"

// admitUpload refuses uploads while those before them are queueing at the link or the disks.
func (g *Gateway) admitUpload(size int) bool {
	if size > maxImageBytes {
		return g.writer.GetQueueDelay(size) < 5*time.Second
	}
	return g.writer.GetQueueDelay(size) < time.Second
}
