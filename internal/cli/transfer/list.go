package transfer

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/format/objectid"
)

// Entry is one object of a manifest or a list.
type Entry struct {
	// Path is slash-separated, and empty if the list gives none.
	Path string
	ID   client.ID
	// ListName and line locate the entry in error messages. They are zero for an ID that is in no list.
	ListName string
	line     int
	// isSuperseded is set if a later row of the same manifest has the same path.
	isSuperseded bool
}

func (e Entry) getFileName() string { return filepath.Clean(cmp.Or(e.Path, string(e.ID))) }

func (e Entry) formatOrigin() string {
	if e.line == 0 {
		return "argument " + string(e.ID)
	}
	return fmt.Sprintf("line %d of %s", e.line, e.ListName)
}

const separators = ",;\t|"

var (
	idColumnNames   = []string{"id", "ids", "objectid", "url", "urls"}
	pathColumnNames = []string{"path", "file", "filename", "filepath", "name"}
	// damagedID matches text that was probably meant as an ID, and so must not be skipped as a title.
	damagedID = regexp.MustCompile(`(?i)[0-9a-f]{12}.?[a-z2-7]{12}|[a-z0-9]{32}`)
	// objectAddress matches a cell with a URL or a path, which may name an S3 object, and so must not be skipped as a title.
	objectAddress = regexp.MustCompile(`://|^/\S|^\S*\pL\S*/\S+$|^[0-9.-]*[a-z][a-z0-9.-]*/`)
	// separatorHint matches the row that tells Excel the separator.
	separatorHint = regexp.MustCompile(`^"?sep=.?"?$`)
)

// ReadList parses a manifest, or any table with one ID or object URL in each row. It takes UTF-8, or UTF-16 with a byte
// order mark; cells separated by commas, semicolons, tabs or bars; titles and a header; blank rows and # comments.
// A row that is invalid or has two readings is an error, so that no ID is skipped or taken from the wrong column.
func ReadList(input io.Reader) ([]Entry, error) {
	return ReadListWithTitleHandler(input, func(string) error { return nil })
}

// TitleHandler gets each row above the first ID that is neither a comment nor a header with an ID column. Any text can
// be an S3 key, so the parser cannot know that such a row names no object. An error rejects the list.
type TitleHandler func(text string) error

// RefuseTitle is the TitleHandler of commands that also act on S3 objects.
func RefuseTitle(text string) error {
	return fmt.Errorf(`%w: %.200q; pass an S3 object as an argument s3://BUCKET/KEY, start a title with "#", and name the ID column of a header "id"`, client.ErrInvalidID, text)
}

// ReadListWithTitleHandler is ReadList with a handler for the titles.
func ReadListWithTitleHandler(input io.Reader, handleTitle TitleHandler) ([]Entry, error) {
	decoded, err := io.ReadAll(transform.NewReader(input, unicode.BOMOverride(encoding.Nop.NewDecoder())))
	if err != nil {
		return nil, err
	}
	text := string(decoded)
	if !strings.Contains(text, "\n") {
		text = strings.ReplaceAll(text, "\r", "\n")
	}
	parser, reader := listParser{idColumn: -1, pathColumn: -1, handleTitle: handleTitle}, newTableReader(text, findSeparator(text))
	for {
		start := reader.InputOffset()
		cells, err := reader.Read()
		switch {
		case err == io.EOF && parser.idColumn < 0 && parser.hasTitle:
			return nil, errors.New("no row has an object ID")
		case err == io.EOF:
			return parser.entries, nil
		case err != nil:
			return nil, err
		}
		parser.line, _ = reader.FieldPos(0)
		if err := parser.parseRow(strings.TrimSpace(text[start:reader.InputOffset()]), cells); err != nil {
			return nil, fmt.Errorf("line %d: %w", parser.line, err)
		}
	}
}

func newTableReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

// findSeparator returns the first separator in text that delimits an ID or the name of an ID column.
func findSeparator(text string) rune {
	for line := range strings.Lines(text) {
		for _, separator := range separators {
			if !strings.ContainsRune(line, separator) || strings.HasPrefix(line, "#") {
				continue
			}
			cells, _ := newTableReader(line, separator).Read() // ReadList reports the error
			if len(cells) > 1 && (findColumn(cells, idColumnNames) >= 0 || slices.ContainsFunc(cells, isID)) {
				return separator
			}
		}
	}
	return ','
}

func isID(cell string) bool {
	_, err := client.ParseID(trimCell(cell))
	return err == nil
}

func isObjectAddress(cell string) bool { return objectAddress.MatchString(trimCell(cell)) }

type listParser struct {
	// header is nil unless a row names the ID column. title is the last other row above the first entry.
	header, title []string
	hasTitle      bool
	handleTitle   TitleHandler
	// idColumn comes from the header or else from the first entry. Both columns are -1 while unknown.
	idColumn, pathColumn int
	entries              []Entry
	line                 int
	// manifestIndexes maps each path to its last entry. It is nil unless the last header is a manifest's.
	manifestIndexes map[string]int
}

func (p *listParser) setHeader(cells []string, idColumn int) {
	p.header, p.idColumn, p.pathColumn, p.manifestIndexes = cells, idColumn, findColumn(cells, pathColumnNames), nil
	names := slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return trimCell(cell) == "" })
	if len(names) == 2 && findColumn(names, []string{"path"}) == 0 && findColumn(names, []string{"id"}) == 1 {
		p.manifestIndexes = map[string]int{}
	}
}

func (p *listParser) addEntry(path string, id client.ID) {
	entry := Entry{Path: path, ID: id, line: p.line}
	if p.manifestIndexes != nil {
		if index, exists := p.manifestIndexes[entry.getFileName()]; exists {
			p.entries[index].isSuperseded = true
		}
		p.manifestIndexes[entry.getFileName()] = len(p.entries)
	}
	p.entries = append(p.entries, entry)
}

func (p *listParser) parseRow(text string, cells []string) error {
	isComment := strings.HasPrefix(text, "#")
	switch column := findColumn(cells, idColumnNames); {
	case trimCell(strings.Join(cells, "")) == "":
		return nil
	case slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, "\n") && damagedID.MatchString(cell) }):
		return errors.New("a quoted cell continues over rows with IDs; close its quote")
	case isComment && (objectid.Pattern.MatchString(text) || p.idColumn > 0 && damagedID.MatchString(getCell(cells, p.idColumn))):
		return checkCommentedID(text)
	case column >= 0 && (!isComment || cells[0] == "#") && !damagedID.MatchString(text) && !strings.Contains(text, "://"):
		p.setHeader(cells, column)
		return nil
	case !isComment && slices.ContainsFunc(cells, isObjectAddress) && !slices.ContainsFunc(cells, isID):
		return fmt.Errorf(`%w: %.200q; "admin takedown" takes an S3 object only as an argument s3://BUCKET/KEY, and a comment starts with "#"`, client.ErrInvalidID, text)
	case p.idColumn < 0 && (isComment || !damagedID.MatchString(text)):
		p.title, p.hasTitle = cells, p.hasTitle || !isComment
		if isComment || separatorHint.MatchString(text) {
			return nil
		}
		return p.handleTitle(text)
	case isComment:
		return nil
	case p.header != nil:
		return p.addEntryByHeader(cells)
	}
	return p.addEntryByContent(cells)
}

// checkCommentedID accepts only "# ID ...", since a row of data may start with # too.
func checkCommentedID(text string) error {
	comment := strings.TrimLeft(text, "# ")
	if isID(comment[:strings.IndexAny(comment+" ", "# "+separators)]) && len(objectid.Pattern.FindAllString(text, 2)) == 1 {
		return nil
	}
	return errors.New(`the row starts with "#" but has an ID; to include it, quote its first cell, and to skip it, remove it`)
}

func (p *listParser) addEntryByHeader(cells []string) error {
	id, err := client.ParseID(trimCell(getCell(cells, p.idColumn)))
	if err != nil {
		return fmt.Errorf("column %q: %w", trimCell(p.header[p.idColumn]), err)
	}
	for column, cell := range cells {
		if column == p.idColumn || !hasOtherID(cell, id) {
			continue
		}
		// The header must say that the other ID is something else, and no missing or extra cell may have shifted it.
		if name := getCell(p.header, column); len(cells) != len(p.header) || trimCell(name) == "" || findColumn([]string{name}, idColumnNames) >= 0 {
			return errors.New("the row has several IDs, and the header does not tell them apart; put one on each line")
		}
	}
	p.addEntry(getCell(cells, p.pathColumn), id)
	return nil
}

func (p *listParser) addEntryByContent(cells []string) error {
	const advice = `add a header with a column "id"`
	idColumn := slices.IndexFunc(cells, isID)
	id, err := client.ParseID(trimCell(getCell(cells, idColumn)))
	if err != nil {
		return fmt.Errorf("%w: %.200q", client.ErrInvalidID, strings.TrimSpace(strings.Join(cells, " ")))
	}
	var otherCells []string
	for column, cell := range cells {
		switch {
		case column == idColumn:
		case hasOtherID(cell, id):
			return errors.New("the row has several IDs; put one on each line, or " + advice)
		case trimCell(cell) != "":
			otherCells = append(otherCells, cell)
		case p.idColumn < 0 && trimCell(getCell(p.title, column)) != "" && trimCell(getCell(p.title, idColumn)) != "":
			return fmt.Errorf("column %d has an ID, but the empty column %d may be the one for IDs; %s", idColumn+1, column+1, advice)
		}
	}
	if p.idColumn >= 0 && idColumn != p.idColumn && len(cells) > 1 {
		return fmt.Errorf("the ID is in column %d, but in column %d in the rows above; %s", idColumn+1, p.idColumn+1, advice)
	}
	var path string
	if len(otherCells) == 1 { // rows cut from a manifest
		path = otherCells[0]
	}
	p.idColumn = max(p.idColumn, idColumn)
	p.addEntry(path, id)
	return nil
}

func hasOtherID(cell string, id client.ID) bool {
	return slices.ContainsFunc(objectid.Pattern.FindAllString(cell, -1), func(found string) bool {
		return !strings.HasPrefix(string(id), strings.ToLower(found))
	})
}

// getCell returns "" for a column that the row lacks.
func getCell(cells []string, column int) string {
	if column < 0 || column >= len(cells) {
		return ""
	}
	return cells[column]
}

// trimCell removes the spaces, quotes and invisible characters that pasting and spreadsheets add.
func trimCell(cell string) string {
	return strings.Trim(cell, " \t\r\n\"'`=‘’“”\u00a0\u200b\ufeff\x1a")
}

var columnNameCleaner = strings.NewReplacer(" ", "", "_", "", "-", "")

// findColumn returns the index of the cell with the earliest of names, or -1.
func findColumn(cells, names []string) int {
	for _, name := range names {
		index := slices.IndexFunc(cells, func(cell string) bool {
			return len(cell) < 32 && strings.EqualFold(columnNameCleaner.Replace(trimCell(cell)), name)
		})
		if index >= 0 {
			return index
		}
	}
	return -1
}
