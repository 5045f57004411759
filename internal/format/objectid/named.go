package objectid

// NamedMediaCode marks the ID and the needle of an object that belongs to a name, whose row has the media type. It
// occurs from cluster version 4 on.
const NamedMediaCode = 255

// IsNamed reports whether the object was stored for a name. No application has such an ID.
func (id ID) IsNamed() bool { return id.MediaCode == NamedMediaCode }
