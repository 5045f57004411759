package transfer

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/mipic/haystore/client"
)

// Entry is one object of a manifest or a list.
type Entry struct {
	// Path is slash-separated, and empty if the list gives none.
	Path string
	ID   client.ID
}

var (
	idColumnNames   = []string{"id", "ids", "objectid", "url", "urls"}
	pathColumnNames = []string{"path", "file", "filename", "filepath", "name"}
	// damagedID matches text that was probably meant as an ID, and so must not be skipped as a title.
	damagedID = regexp.MustCompile(`(?i)[0-9a-f]{12}.?[a-z2-7]{12}|[a-z0-9]{32}`)
)

// ReadList parses a manifest, or any table with one ID or object URL in each row. It takes UTF-8, or UTF-16 with a byte
// order mark; cells separated by commas, semicolons, tabs or bars; titles and a header; blank rows and # comments.
// Any other row is an error, so that a mistyped ID is never skipped.
func ReadList(input io.Reader) ([]Entry, error) {
	decoded, err := io.ReadAll(transform.NewReader(input, unicode.BOMOverride(encoding.Nop.NewDecoder())))
	if err != nil {
		return nil, err
	}
	text := string(decoded)
	if !strings.Contains(text, "\n") {
		text = strings.ReplaceAll(text, "\r", "\n")
	}
	// With a wrong separator no cell is an ID. The separator that gets furthest gives the relevant error.
	var furthest *listParser
	for _, separator := range ",;\t|" {
		parser := &listParser{idColumn: -1, pathColumn: -1}
		if parser.err = parser.parseTable(text, separator); parser.err == nil {
			return parser.entries, nil
		}
		if furthest == nil || parser.acceptedRowCount > furthest.acceptedRowCount {
			furthest = parser
		}
	}
	return nil, furthest.err
}

type listParser struct {
	// idColumn and pathColumn come from the header, and are -1 without one.
	idColumn, pathColumn int
	entries              []Entry
	acceptedRowCount     int // headers and entries
	hasTitle             bool
	err                  error
}

func (p *listParser) parseTable(text string, separator rune) error {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t'
	for {
		cells, err := reader.Read()
		switch {
		case err == io.EOF && p.acceptedRowCount == 0 && p.hasTitle:
			return errors.New("no row has an object ID")
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		}
		if err := p.parseRow(cells); err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func (p *listParser) parseRow(cells []string) error {
	row := strings.TrimSpace(strings.Join(cells, " "))
	if trimCell(row) == "" || strings.HasPrefix(row, "#") {
		return nil
	}
	if column := findColumn(cells, idColumnNames); column >= 0 && !damagedID.MatchString(row) {
		p.idColumn, p.pathColumn = column, findColumn(cells, pathColumnNames)
		p.acceptedRowCount++
		return nil
	}
	entry, err := p.parseEntry(cells)
	switch {
	case err == nil:
		p.entries = append(p.entries, entry)
		p.acceptedRowCount++
	case p.acceptedRowCount == 0 && !damagedID.MatchString(row):
		p.hasTitle = true
		return nil
	}
	return err
}

func (p *listParser) parseEntry(cells []string) (entry Entry, err error) {
	// An unclosed quote swallows the following rows, and their IDs with them.
	if slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, "\n") && damagedID.MatchString(cell) }) {
		return entry, errors.New("a quoted cell continues over rows with IDs; close its quote")
	}
	if p.idColumn >= 0 {
		cells = append(cells, make([]string, max(0, max(p.idColumn, p.pathColumn)+1-len(cells)))...)
		if p.pathColumn >= 0 {
			entry.Path = cells[p.pathColumn]
		}
		entry.ID, err = client.ParseID(trimCell(cells[p.idColumn]))
		return entry, err
	}
	var otherCells []string
	for _, cell := range cells {
		switch id, err := client.ParseID(trimCell(cell)); {
		case err == nil && entry.ID != "":
			return entry, errors.New(`the row has several IDs; put one on each line, or add a header with a column "id"`)
		case err == nil:
			entry.ID = id
		case trimCell(cell) != "":
			otherCells = append(otherCells, cell)
		}
	}
	if entry.ID == "" {
		return entry, fmt.Errorf("%w: %.200q", client.ErrInvalidID, strings.Join(otherCells, " "))
	}
	if len(otherCells) == 1 { // rows cut from a manifest
		entry.Path = otherCells[0]
	}
	return entry, nil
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
