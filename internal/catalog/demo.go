package catalog

import (
	_ "embed"
	"strings"
)

// DemoCSV is the built-in catalogue: two dozen invented titles for the stand-in encoder.
//
//go:embed demo.csv
var DemoCSV string

// Demo gives the rows of the built-in catalogue.
func Demo() []Row {
	rows, err := Parse(strings.NewReader(DemoCSV))
	if err != nil {
		panic("the built-in catalogue is broken: " + err.Error())
	}
	return rows
}
