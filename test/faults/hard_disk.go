package faults

import (
	"encoding/json"
	"os"
	"sync"
	"time"
)

// The limits of the disk that Plan.IsHardDisk emulates.
const (
	SeekTime        = time.Second / 150
	BytesPerSecond  = 150 << 20
	diskUsageSuffix = ".usage"
)

// DiskUsage is the work that an emulated hard disk has accepted.
type DiskUsage struct {
	RequestCount, ByteCount int64
}

// GetBusyTime returns how long the work takes. Every request pays a seek, even a sequential one.
func (u DiskUsage) GetBusyTime() time.Duration {
	return time.Duration(u.RequestCount)*SeekTime + time.Duration(float64(u.ByteCount)/BytesPerSecond*float64(time.Second))
}

// LoadDiskUsage returns the usage, at most PollInterval old, of the process whose plan is at planPath.
func LoadDiskUsage(planPath string) (usage DiskUsage, err error) {
	content, err := os.ReadFile(planPath + diskUsageSuffix)
	if err != nil {
		return usage, err
	}
	return usage, json.Unmarshal(content, &usage)
}

// hardDisk serves one request at a time, in order of arrival.
type hardDisk struct {
	mutex     sync.Mutex
	busyUntil time.Time
	usage     DiskUsage
}

var emulatedDisk hardDisk

// awaitRequest keeps the disk's own timeline, so a thread that wakes late does not slow the disk down.
func (d *hardDisk) awaitRequest(byteCount int64) {
	d.mutex.Lock()
	if now := time.Now(); now.After(d.busyUntil) {
		d.busyUntil = now
	}
	d.busyUntil = d.busyUntil.Add(DiskUsage{1, byteCount}.GetBusyTime())
	d.usage.RequestCount++
	d.usage.ByteCount += byteCount
	end := d.busyUntil
	d.mutex.Unlock()
	time.Sleep(time.Until(end))
}

func (d *hardDisk) saveUsage(planPath string) error {
	d.mutex.Lock()
	usage := d.usage
	d.mutex.Unlock()
	return saveJSON(planPath+diskUsageSuffix, usage)
}
