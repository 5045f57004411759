package vfs

import "slices"

const (
	sectorSize = 512
	pageSize   = 16 << 10
)

// page is immutable once stored, so that clones of a file can share it. A nil page holds zeros.
type page [pageSize]byte

var zeroPage page

// sparseBytes is the contents of a file of Memory. The bytes of its pages beyond size are zero.
type sparseBytes struct {
	size  int64
	pages []*page
}

func (s sparseBytes) clone() sparseBytes {
	return sparseBytes{size: s.size, pages: slices.Clone(s.pages)}
}

func (s sparseBytes) getPage(number int) *page {
	if number >= len(s.pages) || s.pages[number] == nil {
		return &zeroPage
	}
	return s.pages[number]
}

func (s sparseBytes) read(destination []byte, offset int64) int {
	length := int(max(min(int64(len(destination)), s.size-offset), 0))
	for done := 0; done < length; {
		position := offset + int64(done)
		done += copy(destination[done:length], s.getPage(int(position / pageSize))[position%pageSize:])
	}
	return length
}

func (s *sparseBytes) write(data []byte, offset int64) {
	for len(data) > 0 {
		number := int(offset / pageSize)
		changed := *s.getPage(number)
		count := copy(changed[offset%pageSize:], data)
		for number >= len(s.pages) {
			s.pages = append(s.pages, nil)
		}
		s.pages[number] = &changed
		data, offset = data[count:], offset+int64(count)
	}
}

func (s *sparseBytes) resize(size int64) {
	if number := int(size / pageSize); size < s.size && number < len(s.pages) {
		s.pages = s.pages[:number+1]
		s.write(zeroPage[size%pageSize:], size)
	}
	s.size = size
}

// mergeSectors returns s with those sectors of newer, and possibly its size, for which isKept returns true.
func (s sparseBytes) mergeSectors(newer sparseBytes, isKept func() bool) sparseBytes {
	merged := s.clone()
	merged.size = max(s.size, newer.size)
	for number := range max(len(s.pages), len(newer.pages)) {
		olderPage, newerPage := s.getPage(number), newer.getPage(number)
		if olderPage == newerPage || *olderPage == *newerPage {
			continue
		}
		mixed := *olderPage
		for start := 0; start < pageSize; start += sectorSize {
			if int64(number*pageSize+start) < newer.size && isKept() {
				copy(mixed[start:start+sectorSize], newerPage[start:])
			}
		}
		merged.write(mixed[:], int64(number)*pageSize)
	}
	if isKept() {
		merged.resize(newer.size)
	} else {
		merged.resize(s.size)
	}
	return merged
}
