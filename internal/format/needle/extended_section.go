package needle

import "strings"

// An extended media-type section also has the object's stored headers. The media codes from firstExtendedCode to
// lastExtendedCode give its length, so that the ID still locates all that a read needs. They occur from cluster version 4 on.
const (
	firstExtendedCode = 128
	lastExtendedCode  = 254
	extendedUnit      = 32
	// MaxSectionLength bounds Layout.MediaTypeLength.
	MaxSectionLength = (lastExtendedCode - firstExtendedCode + 1) * extendedUnit
)

// PadExtendedSection appends zeros to 1 to MaxSectionLength bytes, and returns the media code of the result.
func PadExtendedSection(section string) (padded string, mediaCode uint8) {
	mediaCode = uint8(firstExtendedCode + (len(section)-1)/extendedUnit)
	return section + strings.Repeat("\x00", GetSectionLength(mediaCode, 0)-len(section)), mediaCode
}

// GetSectionLength returns Layout.MediaTypeLength, given the media code and the length byte of a header or an ID.
func GetSectionLength(mediaCode, lengthByte uint8) int {
	if mediaCode >= firstExtendedCode && mediaCode <= lastExtendedCode {
		return int(mediaCode-firstExtendedCode+1) * extendedUnit
	}
	return int(lengthByte)
}

// GetLengthByte returns the length of the media type, or zero if the media code implies it.
func (h Header) GetLengthByte() uint8 {
	return uint8(h.Layout.MediaTypeLength - GetSectionLength(h.MediaCode, 0))
}
