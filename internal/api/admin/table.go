package admin

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// Table aligns columns for a terminal.
type Table struct{ writer *tabwriter.Writer }

// NewTable returns a table that writes to output when it is flushed.
func NewTable(output io.Writer) Table { return Table{tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)} }

// AddRow adds a row. A row without cells ends the alignment of the rows before it.
func (t Table) AddRow(cells ...string) {
	for index, cell := range cells {
		// Paths and error messages come from other machines, and must not control the terminal.
		cells[index] = strings.Map(func(r rune) rune {
			if unicode.IsControl(r) {
				return ' '
			}
			return r
		}, cell)
	}
	fmt.Fprintln(t.writer, strings.Join(cells, "\t"))
}

// Flush writes the rows.
func (t Table) Flush() error { return t.writer.Flush() }

// FormatSeconds rounds a duration to the precision that a reader needs.
func FormatSeconds(seconds float64) string {
	duration := time.Duration(seconds * float64(time.Second))
	switch {
	case duration < 10*time.Millisecond:
		return fmt.Sprintf("%.1fms", seconds*1000)
	case duration < time.Second:
		return duration.Round(time.Millisecond).String()
	}
	return duration.Round(time.Second).String()
}

// FormatBytes uses binary units.
func FormatBytes(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }
