package catalog

import (
	_ "embed"
)

// DemoCSV is the built-in catalogue: two dozen invented titles for the stand-in encoder.
//
//go:embed demo.csv
var DemoCSV string
