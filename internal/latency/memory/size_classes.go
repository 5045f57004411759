package memory

import "github.com/mipic/haystore/internal/format/needle"

const (
	// maxImageRecordBytes and MaxRecordBytes allow for a record's header, sums and media type, and its bookkeeping.
	maxImageRecordBytes = needle.MaxImageLength + 8<<10
	MaxRecordBytes      = needle.MaxContentLength + needle.ChunkSize
	// SegmentSize is the unit in which downloads read a clip. The last segment of a needle takes up to MaxSegmentBytes.
	SegmentSize     = 4 << 20
	MaxSegmentBytes = SegmentSize*3/2 + needle.ChunkSize
	// imageReserve admits the largest image where a holder must leave as much free as it takes.
	imageReserve = 2 * (needle.MaxImageLength + needle.ChunkSize)
	// imageDivisor gives the images' part of a limit.
	imageDivisor = 4
)

// SizeClasses is a pair of pools, so that an image never waits for the memory of a clip.
type SizeClasses struct{ Images, Clips *Pool }

// AddSizeClasses divides options.Limit between two new pools. options.Reserve is that of the clips.
func (b *Budget) AddSizeClasses(options Options) SizeClasses {
	images, clips := options, options
	images.Name, images.Limit, images.Reserve = "image_"+options.Name, options.Limit/imageDivisor, imageReserve
	clips.Name, clips.Limit = "clip_"+options.Name, options.Limit-images.Limit
	return SizeClasses{Images: b.AddPool(images), Clips: b.AddPool(clips)}
}

// SelectForContent returns the pool for contentLength bytes of an object.
func (c SizeClasses) SelectForContent(contentLength int) *Pool {
	if contentLength > needle.MaxImageLength {
		return c.Clips
	}
	return c.Images
}

// SelectForRecord returns the pool for recordLength bytes in the format of a volume.
func (c SizeClasses) SelectForRecord(recordLength int) *Pool {
	return c.SelectForContent(recordLength - (maxImageRecordBytes - needle.MaxImageLength))
}

// GetUsed returns the bytes in use in both pools.
func (c SizeClasses) GetUsed() int64 { return c.Images.GetStatus().Used + c.Clips.GetStatus().Used }
