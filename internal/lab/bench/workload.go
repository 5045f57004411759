package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// The mean sizes in bytes.
const (
	MeanImageSize = 150_000
	MeanClipSize  = 4_000_000
)

const (
	// Sizes are clamped, so that the size alone tells an image from a clip. That moves each mean by under 1%.
	maxImageSize = 1 << 20
	maxClipSize  = 64 << 20
	imageSigma   = 0.7
	clipSigma    = 0.6

	maxRangeLength = 1 << 20
	// deletedReadShare of the picks that land on a deleted object read it, to check that it stays deleted.
	deletedReadShare = 1.0 / 32
	maxPickCount     = 64
)

// Class is a kind of request with its own statistics.
type Class string

// The classes.
const (
	ImageRead   Class = "image_read"
	ClipRead    Class = "clip_read"
	RangeRead   Class = "range_read"
	Head        Class = "head"
	DeletedRead Class = "deleted_read"
	ImageUpload Class = "image_upload"
	ClipUpload  Class = "clip_upload"
	Delete      Class = "delete"
)

var classes = []Class{ImageRead, ClipRead, RangeRead, Head, DeletedRead, ImageUpload, ClipUpload, Delete}

// operation is one request to send. An upload has no object, and its size is length.
type operation struct {
	class          Class
	object         *object
	offset, length int64
	// coldSite is the site that a cold read goes to, and nil for other requests.
	coldSite *site
}

// workload draws operations. Images and clips have separate catalogs, so that the share of clips in reads does not
// depend on whether the hottest object happens to be one.
type workload struct {
	config        Config
	images, clips catalog
	cold          coldSet
	// aging, unless nil, replaces Keys, HotCount and ColdFraction.
	aging *agingModel
	// mode, unless nil, replaces config.Mode. It may change during a run.
	mode atomic.Pointer[Mode]
}

func (w *workload) getMode() Mode {
	if mode := w.mode.Load(); mode != nil {
		return *mode
	}
	return w.config.Mode
}

func (w *workload) listObjects() []*object {
	return slices.Concat(w.images.objects, w.clips.objects, w.cold.objects)
}

func (w *workload) addObject(added *object) {
	if added.payload.IsClip() {
		w.clips.addObject(added)
	} else {
		w.images.addObject(added)
	}
}

func (w *workload) drawOperation(random *rand.Rand) operation {
	switch w.getMode() {
	case ModeUpload:
		return w.drawUpload(random)
	case ModeMix:
		switch draw := random.Float64() * (1 + w.config.DeletesPerUpload + w.config.ReadsPerUpload); {
		case draw < 1:
			return w.drawUpload(random)
		case draw < 1+w.config.DeletesPerUpload:
			return w.drawDelete(random)
		}
	}
	return w.drawRead(random)
}

// drawArrival appends the operations of one arrival of an open loop. Their mean number is 1.
func (w *workload) drawArrival(random *rand.Rand, operations []operation) []operation {
	op, endProbability := w.drawOperation(random), 1/w.config.MeanBurstLength
	if op.object != nil || endProbability == 1 {
		return append(operations, op)
	}
	for continues := random.Float64() < endProbability; continues; continues = random.Float64() >= endProbability {
		operations = append(operations, w.drawUpload(random))
	}
	return operations
}

func (w *workload) drawUpload(random *rand.Rand) operation {
	size := int64(w.config.ObjectSize)
	switch {
	case size > 0:
	case random.Float64() < w.config.ClipFraction:
		size = min(max(drawLogNormal(random, MeanClipSize, clipSigma), maxImageSize+1), maxClipSize)
	default:
		size = DrawImageSize(random)
	}
	if size > maxImageSize {
		return operation{class: ClipUpload, length: size}
	}
	return operation{class: ImageUpload, length: size}
}

// DrawImageSize returns the size in bytes of a random image.
func DrawImageSize(random *rand.Rand) int64 {
	return min(max(drawLogNormal(random, MeanImageSize, imageSigma), 1), maxImageSize)
}

func drawLogNormal(random *rand.Rand, mean, sigma float64) int64 {
	return int64(mean * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2))
}

// drawDelete spares the viral object. Picking a deleted object repeats the delete, which must succeed too.
func (w *workload) drawDelete(random *rand.Rand) operation {
	if w.aging != nil {
		return operation{class: Delete, object: w.pickAgedForDelete(random)}
	}
	deleted := w.pickObject(random, KeysUniform)
	if w.config.Keys == KeysViral && deleted == w.pickObject(random, KeysViral) {
		return w.drawRead(random)
	}
	return operation{class: Delete, object: deleted}
}

func (w *workload) drawRead(random *rand.Rand) operation {
	picked, coldSite := w.pickForRead(random)
	size := picked.payload.Size
	read := operation{class: ImageRead, object: picked, length: size, coldSite: coldSite}
	switch isClip := picked.payload.IsClip(); {
	case picked.isDeleteStarted.Load():
		read.class = DeletedRead
	case w.getMode() == ModeHead:
		read.class = Head
	case w.getMode() == ModeRange, w.getMode() == ModeMix && isClip && random.Float64() < w.config.RangeFraction:
		read.class, read.offset = RangeRead, random.Int64N(size)
		read.length = min(1+random.Int64N(w.config.scaleSize(maxRangeLength)), size-read.offset)
	case isClip:
		read.class = ClipRead
	}
	return read
}

func (w *workload) pickForRead(random *rand.Rand) (picked *object, coldSite *site) {
	if w.aging != nil {
		for range maxPickCount {
			if picked, coldSite = w.pickByAge(random); picked == nil || !picked.isSkipped(random) {
				break
			}
		}
	} else if w.config.ColdFraction > 0 && random.Float64() < w.config.ColdFraction {
		picked, coldSite = w.cold.pickObject(random, random.Float64() < w.config.ClipFraction)
	}
	if picked != nil {
		return picked, coldSite
	}
	return w.pickObject(random, w.config.Keys), nil
}

// isSkipped reports whether a pick that has landed on o is repeated.
func (o *object) isSkipped(random *rand.Rand) bool {
	return o.isDeleteStarted.Load() && random.Float64() >= deletedReadShare
}

// getRankLimit returns the part of HotCount that falls to a catalog with the given share of the objects.
func (w *workload) getRankLimit(share float64) int {
	if w.config.HotCount == 0 {
		return catalogCapacity
	}
	return max(1, int(share*float64(w.config.HotCount)))
}

// pickObject returns an object that is usually live. The preload guarantees that there is one.
func (w *workload) pickObject(random *rand.Rand, keys Keys) (picked *object) {
	preferred, other, share := &w.images, &w.clips, 1-w.config.ClipFraction
	if keys != KeysViral && random.Float64() < w.config.ClipFraction {
		preferred, other, share = other, preferred, 1-share
	}
	for range maxPickCount {
		if picked = preferred.pickObject(random, keys, w.getRankLimit(share)); picked == nil {
			picked = other.pickObject(random, keys, w.getRankLimit(1))
		}
		if !picked.isSkipped(random) {
			break
		}
	}
	return picked
}
