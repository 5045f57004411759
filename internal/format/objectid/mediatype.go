package objectid

import "slices"

// mediaTypes is indexed by code. Issued IDs depend on it: never change, remove or reorder an entry. Adding one
// needs a new format version, because an older gateway could not serve the code.
var mediaTypes = []string{
	1: "application/octet-stream",
	"image/jpeg", "image/png", "image/webp", "image/avif", "image/gif", "image/heic", "image/heif", "image/jxl",
	"image/tiff", "image/bmp", "image/svg+xml", "image/apng",
	"video/mp4", "video/webm", "video/quicktime", "video/mp2t", "video/x-matroska", "video/3gpp", "video/iso.segment",
	"audio/mp4", "audio/mpeg", "audio/aac", "audio/ogg", "audio/webm", "audio/wav",
	"application/json", "application/pdf", "application/vnd.apple.mpegurl", "application/dash+xml",
	"text/plain", "text/plain; charset=utf-8", "text/vtt",
}

// FindMediaCode returns the code of a media type in exactly this spelling, or 0 if it has none.
func FindMediaCode(mediaType string) uint8 { return uint8(max(slices.Index(mediaTypes, mediaType), 0)) }

// GetMediaType returns the media type of a code, or "" if the code is 0 or unknown.
func GetMediaType(code uint8) string {
	if int(code) >= len(mediaTypes) {
		return ""
	}
	return mediaTypes[code]
}
