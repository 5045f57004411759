package objectid

import "github.com/mipic/haystore/internal/format/needle"

// GetSectionLength returns the length of the needle's media-type section, which is zero if MediaCode names the type.
func (id ID) GetSectionLength() int { return needle.GetSectionLength(id.MediaCode, id.MediaTypeLength) }
