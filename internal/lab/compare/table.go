package compare

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
)

const throughputName = "requests/s"

// figure is one measured value.
type figure struct {
	name           string
	value          float64
	isHigherBetter bool
}

func (f figure) String() string { return formatValue(f.value) + " " + f.name + ";" }

func formatValue(value float64) string {
	switch {
	case math.IsInf(value, 1):
		return "miss"
	case value >= 100 || value == math.Trunc(value):
		return strconv.FormatFloat(value, 'f', 0, 64)
	case value < 10:
		return strconv.FormatFloat(value, 'f', 2, 64)
	}
	return strconv.FormatFloat(value, 'f', 1, 64)
}

// table has a row for each figure of each scenario, and a column for each system.
type table struct {
	systems []string
	rows    []*row
}

type row struct {
	scenario, figure string
	isHigherBetter   bool
	values           map[string][]float64 // by system, sorted
}

func (t *table) addValue(scenario, system string, figure figure) {
	if !slices.Contains(t.systems, system) {
		t.systems = append(t.systems, system)
	}
	index := slices.IndexFunc(t.rows, func(r *row) bool { return r.scenario == scenario && r.figure == figure.name })
	if index < 0 {
		index = len(t.rows)
		t.rows = append(t.rows, &row{scenario, figure.name, figure.isHigherBetter, map[string][]float64{}})
	}
	values := t.rows[index].values
	values[system] = append(values[system], figure.value)
	slices.Sort(values[system])
}

func getMedian(sorted []float64) float64 {
	if len(sorted) == 0 {
		return math.NaN()
	}
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// formatCell gives the median and the range and, for other systems than haystore, the ratio of the medians.
func (r *row) formatCell(system string) string {
	values := r.values[system]
	if len(values) == 0 {
		return ""
	}
	cell := fmt.Sprintf("%s (%s-%s)", formatValue(getMedian(values)), formatValue(values[0]), formatValue(values[len(values)-1]))
	ratio := getMedian(values) / getMedian(r.values["haystore"])
	if r.isHigherBetter {
		ratio = 1 / ratio
	}
	if system != "haystore" && ratio > 0 && !math.IsInf(ratio, 1) {
		cell += fmt.Sprintf(" **%.2fx**", ratio)
	}
	return cell
}

func (t *table) writeMarkdown(output io.Writer) {
	writeRow := func(cells []string) { fmt.Fprintf(output, "| %s |\n", strings.Join(cells, " | ")) }
	writeRow(append([]string{"scenario", "figure"}, t.systems...))
	writeRow(slices.Repeat([]string{"---"}, 2+len(t.systems)))
	for _, row := range t.rows {
		cells := []string{row.scenario, row.figure}
		for _, system := range t.systems {
			cells = append(cells, row.formatCell(system))
		}
		writeRow(cells)
	}
}
