package s3

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"strings"
	"unicode/utf8"
)

const (
	// maxFormBytes bounds what precedes the file, and what follows it. It is S3's 20 KiB, and the read-ahead of package multipart.
	maxFormBytes = 24 << 10
	// formBufferBytes saves system calls, since package multipart reads 4 KiB at a time.
	formBufferBytes = 32 << 10
	fieldFile       = "file"
)

var errFormTooLarge = newBadRequest("MaxPostPreDataLengthExceededError", "the fields before or after the file exceed 20 KiB")

// findFormBoundary returns "" unless contentType is that of a form with a file.
func findFormBoundary(contentType string) string {
	if mediaType, parameters, err := mime.ParseMediaType(contentType); err == nil && mediaType == "multipart/form-data" {
		return parameters["boundary"]
	}
	return ""
}

// formInput is the body of a form. It keeps its error, which package multipart may replace.
type formInput struct {
	source         io.Reader
	remainingBytes int64
	err            error
}

func (i *formInput) Read(destination []byte) (count int, err error) {
	if err = errFormTooLarge; i.remainingBytes > 0 {
		count, err = i.source.Read(destination[:min(int64(len(destination)), i.remainingBytes)])
	}
	if i.remainingBytes -= int64(count); err != nil && !errors.Is(err, io.EOF) {
		i.err = err
	}
	return count, err
}

// form is a body in multipart/form-data. Its Read returns the file, and io.EOF only at the end of the body.
type form struct {
	// fields precede the file, and have lowercase names. S3 ignores later ones.
	fields map[string]string
	// file is nil if the form has none.
	file      *multipart.Part
	input     formInput
	sizeRange sizeRange
	fileSize  int64
}

// sizeRange includes both bounds.
type sizeRange struct{ minimum, maximum int64 }

// readForm reads body up to the content of its file.
func readForm(body io.Reader, boundary string) (*form, error) {
	f := &form{fields: map[string]string{}, input: formInput{source: body, remainingBytes: maxFormBytes}}
	for parts := multipart.NewReader(&f.input, boundary); ; {
		part, err := parts.NextRawPart()
		if err == io.EOF { //nolint:errorlint // the error for a truncated body wraps io.EOF
			return f, nil
		} else if err != nil {
			return nil, f.explainError(err)
		}
		name := strings.ToLower(part.FormName())
		if name == fieldFile {
			f.file = part
			return f, nil
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return nil, f.explainError(err)
		}
		if _, isRepeated := f.fields[name]; isRepeated || name == "" || !utf8.Valid(value) {
			return nil, newInvalidArgument("form field %.100q is repeated, has no name, or is not UTF-8", name)
		}
		f.fields[name] = string(value)
	}
}

func (f *form) explainError(err error) error {
	return cmp.Or(f.input.err, newBadRequest("MalformedPOSTRequest", "the body is not complete multipart/form-data: %.200v", err))
}

// getFileName omits the directories that some browsers send.
func (f *form) getFileName() string {
	name := f.file.FileName()
	return name[strings.LastIndexByte(name, '\\')+1:]
}

// openFile precedes Read.
func (f *form) openFile(allowed sizeRange) {
	f.sizeRange, f.input.source, f.input.remainingBytes = allowed, bufio.NewReaderSize(f.input.source, formBufferBytes), math.MaxInt64
}

func (f *form) Read(destination []byte) (int, error) {
	count, err := f.file.Read(destination)
	switch f.fileSize += int64(count); {
	case f.fileSize > f.sizeRange.maximum:
		return 0, newBadRequest("EntityTooLarge", "the file has more than the permitted %d bytes", f.sizeRange.maximum)
	case err == nil:
		return count, nil
	case !errors.Is(err, io.EOF):
		return 0, f.explainError(err)
	case f.fileSize < f.sizeRange.minimum:
		return 0, newBadRequest("EntityTooSmall", "the file has %d bytes, but the policy needs at least %d", f.fileSize, f.sizeRange.minimum)
	}
	f.input.remainingBytes = maxFormBytes
	_, err = io.Copy(io.Discard, &f.input)
	return count, cmp.Or(err, io.EOF)
}
