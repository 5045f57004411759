package iosched

import "time"

const (
	// SeekEquivalentBytes is what a hard disk transfers in the time of one seek.
	SeekEquivalentBytes = 2 << 20
	// sampleWindow is the number of operations over which a service time is averaged.
	sampleWindow = 16
	// maxSample keeps a pause of the process out of the average.
	maxSample = 250 * time.Millisecond
)

// costModel predicts disk time from the service times of foreground operations. It needs no setting for the kind of
// disk: on flash every cost is near zero, and so is every wait that derives from one.
type costModel struct {
	// read is the time of a read without its transfer. write is that of a synced write.
	read, write movingAverage
}

// getSeekTime returns the time to reach a random position.
func (m *costModel) getSeekTime() time.Duration {
	if m.read.sampleCount == 0 {
		return m.write.mean / 2 // one seek to the data, and one to the file system's journal
	}
	return m.read.mean
}

func (m *costModel) getTransferTime(byteCount int) time.Duration {
	return m.getSeekTime() * time.Duration(byteCount) / SeekEquivalentBytes
}

func (m *costModel) recordRead(byteCount int, serviceTime time.Duration) {
	m.read.addSample(serviceTime * SeekEquivalentBytes / time.Duration(SeekEquivalentBytes+byteCount))
}

type movingAverage struct {
	mean        time.Duration
	sampleCount int
}

func (a *movingAverage) addSample(sample time.Duration) {
	a.sampleCount = min(a.sampleCount+1, sampleWindow)
	a.mean += (sample - a.mean) / time.Duration(a.sampleCount)
}
