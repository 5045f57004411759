package objectid

import "github.com/mipic/haystore/internal/format/needle"

// FromHeader returns the unsigned ID of an object or a manifest.
func FromHeader(header needle.Header) ID {
	if header.Kind == needle.KindPart && header.Layout.MediaTypeLength == 0 {
		header.MediaCode = 1 // Parse requires a media type
	}
	return ID{
		Needle: header.Key, IsManifest: header.Kind == needle.KindManifest, Size: header.ObjectSize, Checksum: header.ObjectChecksum,
		MediaCode: header.MediaCode, MediaTypeLength: header.GetLengthByte(), ExpiresUnix: header.ExpiresUnix, Tenant: header.Tenant,
	}
}
