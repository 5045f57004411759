package s3

import (
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	headerTagging = "x-amz-tagging"
	maxTagCount   = 10
	// S3 counts these in UTF-16 code units.
	maxTagKeyLength, maxTagValueLength = 128, 256
)

// tagging is the XML document of an object's tags.
type tagging struct {
	TagSet *tagSet
}

type tagSet struct {
	Tags []names.Tag `xml:"Tag"`
}

func newInvalidTag(format string, arguments ...any) error {
	return newBadRequest("InvalidTag", format, arguments...)
}

// isValidTagText refuses the characters that XML cannot return unchanged.
func isValidTagText(text string, maxLength int) bool {
	return utf8.ValidString(text) && len(utf16.Encode([]rune(text))) <= maxLength && !strings.ContainsFunc(text, unicode.IsControl) && !strings.ContainsAny(text, "\ufffe\uffff")
}

// normalizeTags validates tags, and sorts them by key.
func normalizeTags(tags []names.Tag) ([]names.Tag, error) {
	if len(tags) > maxTagCount {
		return nil, newInvalidTag("the object has %d tags, expected at most %d", len(tags), maxTagCount)
	}
	slices.SortFunc(tags, func(left, right names.Tag) int { return strings.Compare(left.Key, right.Key) })
	for index, tag := range tags {
		if tag.Key == "" || !isValidTagText(tag.Key, maxTagKeyLength) || !isValidTagText(tag.Value, maxTagValueLength) {
			return nil, newInvalidTag("tag %.40q is invalid, expected a key of 1 to %d and a value of at most %d characters, without control characters",
				tag.Key, maxTagKeyLength, maxTagValueLength)
		}
		if index > 0 && tag.Key == tags[index-1].Key {
			return nil, newInvalidTag("tag %q is repeated", tag.Key)
		}
	}
	return tags, nil
}

// parseTagHeader takes tags in the form of a URL's query.
func parseTagHeader(text string) (tags []names.Tag, _ error) {
	if text == "" {
		return nil, nil
	}
	query, err := parseQuery(text)
	if err != nil {
		return nil, newInvalidArgument("%s must be a percent-encoded query", headerTagging)
	}
	for key, values := range query {
		for _, value := range values {
			tags = append(tags, names.Tag{Key: key, Value: value})
		}
	}
	return normalizeTags(tags)
}

func formatTagHeader(tags []names.Tag) string {
	query := url.Values{}
	for _, tag := range tags {
		query.Set(tag.Key, tag.Value)
	}
	return query.Encode()
}

func parseTagDocument(encoded []byte) ([]names.Tag, error) {
	var document tagging
	if err := decodeXML(encoded, "Tagging", &document); err != nil {
		return nil, err
	} else if document.TagSet == nil {
		return nil, newMalformedXML("Tagging needs a TagSet")
	}
	return normalizeTags(document.TagSet.Tags)
}

func (r *request) getObjectTagging() error {
	object, err := r.loadLiveObject()
	if err != nil {
		return err
	}
	return r.respondXML("Tagging", tagging{&tagSet{object.Tags}})
}

func (r *request) putObjectTagging() error {
	encoded, err := r.readDocument(maxConfigurationBytes)
	if err != nil {
		return err
	}
	tags, err := parseTagDocument(encoded)
	if err != nil {
		return err
	}
	return r.setTags(tags)
}

func (r *request) deleteObjectTagging() error { return r.respondNoContent(r.setTags(nil)) }

func (r *request) setTags(tags []names.Tag) error {
	_, err := r.updateObject(func(object *names.Object) error {
		object.Tags = tags
		return nil
	})
	return err
}
