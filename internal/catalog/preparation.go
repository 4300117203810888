package catalog

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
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
	Cues       *recipe.Times
}

func (p Preparation) check(hasSource bool) error {
	if p != (Preparation{}) && !hasSource {
		return errors.New("it has a start, an end, a loudness or cues, but no source")
	}
	if p.Cues != nil && len(p.Cues.List()) > media.MaxCues {
		return fmt.Errorf("it has more than %d cues", media.MaxCues)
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
	prepared.Start, err = p.decimal.moment("start", p.cell(cells, columnStart))
	if err != nil {
		return prepared, err
	}
	prepared.End, err = p.decimal.moment("end", p.cell(cells, columnEnd))
	if err != nil {
		return prepared, err
	}
	prepared.Cues, err = parseCues(fromText(p.cell(cells, columnCues)))
	if err != nil {
		return prepared, err
	}
	prepared.Loudness, err = parseLoudness(fromText(p.cell(cells, columnLoudness)))
	return prepared, err
}

// moment reads a time in the master.
func (m decimalMark) moment(name, cell string) (*time.Duration, error) {
	if cell == "" {
		return nil, nil
	}
	if strings.EqualFold(cell, "none") || strings.Trim(cell, "0:.,") == "" {
		return new(time.Duration), nil
	}
	at, err := m.duration(cell)
	if err != nil {
		return nil, fmt.Errorf("%s %s %w", name, quote(cell), err)
	}
	return &at, nil
}

// parseCues reads a list of times. A comma could be a decimal mark, so it parts two only if a space follows it.
func parseCues(cell string) (*recipe.Times, error) {
	if cell == "" {
		return nil, nil
	}
	if strings.EqualFold(cell, "none") {
		return new(recipe.Times), nil
	}
	if timecode := findTimecode(cell); timecode != "" {
		return nil, fmt.Errorf("cue %s looks like a timecode with frames: write a time such as 0:00:40.5, and put spaces between cues", quote(timecode))
	}
	var times []time.Duration
	for word := range strings.FieldsSeq(cueSeparators.Replace(cell)) {
		if strings.Contains(word, ",") {
			return nil, fmt.Errorf("cue %s has a comma: put spaces between cues, and a point before fractions", quote(word))
		}
		at, err := point.moment("cue", word)
		if err != nil {
			return nil, err
		}
		times = append(times, *at)
	}
	return new(recipe.NewTimes(times)), nil
}

var (
	// dropFrame finds a timecode such as 00:00:40;15, whose semicolon parts no cues.
	dropFrame = regexp.MustCompile(`(\d+:\d\d(?::\d\d)?;\d{1,3}|\b0?0;0\d;\d\d[:.]\d\d)(?:$|[^\d:.])`)
	// semicolonRun is a list of seconds, or timecodes with semicolons throughout, each of which has timecodeFields.
	semicolonRun   = regexp.MustCompile(`[\d:.]+(;[\d:.]+)+`)
	timecodeFields = regexp.MustCompile(`^([01]?\d|2[0-3])(;[0-5]\d){3}$`)
)

// findTimecode returns the first timecode with frames in a list of cues, or "".
func findTimecode(cell string) string {
	if found := dropFrame.FindStringSubmatch(cell); found != nil {
		return found[1]
	}
	for _, run := range semicolonRun.FindAllString(cell, -1) {
		numbers := strings.Split(run, ";")
		if len(numbers)%4 != 0 {
			continue
		}
		for four := range slices.Chunk(numbers, 4) {
			if text := strings.Join(four, ";"); timecodeFields.MatchString(text) && !risesLikeCues(four) {
				return text
			}
		}
	}
	return ""
}

// risesLikeCues tells the seconds 05;10;20;30 from a timecode. A first number of 0 or 1 is likelier an hour than a break.
func risesLikeCues(numbers []string) bool {
	last := 1
	for _, number := range numbers {
		n, _ := strconv.Atoi(number) // they are digits
		if n <= last {
			return false
		}
		last = n
	}
	return true
}

var cueSeparators = strings.NewReplacer(", ", " ", ";", " ", "|", " ")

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
