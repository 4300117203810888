package catalog

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The range of a target of loudness, in LUFS.
const (
	quietest = -40
	loudest  = -5
)

// Preparation is what a row asks to be done to its master. A nil field keeps a known title's value, and zero removes it.
type Preparation struct {
	Start, End *time.Duration
	Loudness   *float64
}

func (p Preparation) check(hasSource bool) error {
	if p != (Preparation{}) && !hasSource {
		return errors.New("it has a start, an end or a loudness, but no source")
	}
	if p.Loudness == nil || *p.Loudness == 0 {
		return nil
	}
	if inRange := *p.Loudness >= quietest && *p.Loudness <= loudest; !inRange {
		return fmt.Errorf("its loudness must be from %d to %d LUFS", quietest, loudest)
	}
	return nil
}

func (p *parser) preparation(cells []string) (prepared Preparation, err error) {
	if prepared.Start, err = p.moment(cells, columnStart); err != nil {
		return prepared, err
	}
	if prepared.End, err = p.moment(cells, columnEnd); err != nil {
		return prepared, err
	}
	prepared.Loudness, err = parseLoudness(fromText(p.cell(cells, columnLoudness)))
	return prepared, err
}

// moment reads a time in the master.
func (p *parser) moment(cells []string, c column) (*time.Duration, error) {
	cell := p.cell(cells, c)
	if cell == "" {
		return nil, nil
	}
	if strings.EqualFold(cell, "none") || strings.Trim(cell, "0:.,") == "" {
		return new(time.Duration), nil
	}
	at, err := p.decimal.duration(cell)
	if err != nil {
		return nil, fmt.Errorf("%s %s %w", columnNames[c], quote(cell), err)
	}
	return &at, nil
}

var loudnessSpellings = strings.NewReplacer("lufs", "", "lkfs", "", " ", "", ",", ".", "−", "-", "none", "0")

func parseLoudness(cell string) (*float64, error) {
	if cell == "" {
		return nil, nil
	}
	lufs, err := strconv.ParseFloat(loudnessSpellings.Replace(strings.ToLower(cell)), 64)
	if err != nil {
		return nil, fmt.Errorf("loudness %s is not a number of LUFS, such as -23", quote(cell))
	}
	return &lufs, nil
}
