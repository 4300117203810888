package profile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

// Rung is one step of a ladder. A cap of zero is none.
type Rung struct {
	Rendition    media.Rendition
	MaxBitrate   int // of any segment, in bits a second
	MaxFrameRate int
}

// Ladder is some rungs, lowest first.
type Ladder []Rung

func standardLadder() (ladder Ladder) {
	for _, r := range media.Ladder {
		ladder = append(ladder, Rung{Rendition: r})
	}
	return ladder
}

// ParseLadder reads rungs in any order.
func ParseLadder(text string) (ladder Ladder, _ error) {
	if strings.TrimSpace(text) == "" {
		return nil, errors.New("a ladder needs a rung, as in 240,720,source")
	}
	for word := range strings.SplitSeq(text, ",") {
		word = strings.TrimSpace(word)
		rung, err := parseRung(strings.ToLower(word))
		if err != nil {
			return nil, fmt.Errorf("rung %.40q: %w", word, err)
		}
		if _, listed := ladder.Find(rung.Rendition); listed {
			return nil, fmt.Errorf("the ladder has %s twice", rung.Rendition)
		}
		ladder = append(ladder, rung)
	}
	slices.SortFunc(ladder, func(a, b Rung) int { return cmp.Compare(a.Rendition.Height(), b.Rendition.Height()) })
	return ladder, ladder.checkCaps()
}

// checkCaps refuses a ladder on which a player would step down as its network gets better.
func (l Ladder) checkCaps() error {
	var below Rung
	for _, rung := range l {
		if rung.MaxBitrate == 0 {
			continue
		}
		if rung.MaxBitrate <= below.MaxBitrate {
			return fmt.Errorf("rung %q needs a higher bitrate than the smaller %q", rung, below)
		}
		below = rung
	}
	return nil
}

func parseRung(word string) (rung Rung, err error) {
	parts := strings.Split(word, ":")
	rung.Rendition, err = parseHeight(parts[0])
	if err != nil {
		return rung, err
	}
	if rung.Rendition == media.RSource && len(parts) > 1 {
		return rung, errors.New("the source is copied as it is, so it can have no cap")
	}
	for _, limit := range parts[1:] {
		number, isFrameRate := strings.CutSuffix(limit, "fps")
		switch {
		case isFrameRate && rung.MaxFrameRate == 0:
			rung.MaxFrameRate, err = parseFrameRate(number)
		case !isFrameRate && rung.MaxBitrate == 0:
			// With a tenth of its usual bits, a picture is hardly more than blocks.
			usual := rung.Rendition.Bitrate()
			rung.MaxBitrate, err = ParseBitrate(limit, max(40_000, usual/10), 4*usual)
		default:
			err = errors.New("it has two caps of one kind")
		}
		if err != nil {
			return rung, err
		}
	}
	return rung, nil
}

func parseHeight(text string) (media.Rendition, error) {
	if text == media.RSource.String() {
		return media.RSource, nil
	}
	r, err := media.ParseRendition(strings.TrimSuffix(text, "p") + "p")
	if err != nil {
		return 0, errors.New("use 144, 240, 360, 480, 540, 720, 1080, 1440, 2160 or source")
	}
	return r, nil
}

func parseFrameRate(text string) (int, error) {
	const least, most = 5, 60
	rate, err := strconv.Atoi(text)
	if err != nil || rate < least || rate > most {
		return 0, fmt.Errorf("a cap of frame rate is a whole number from %dfps to %dfps", least, most)
	}
	return rate, nil
}

var bitrateForm = regexp.MustCompile(`^(\d{1,9}(?:\.\d{1,3})?)([km])$`)

// ParseBitrate reads one such as 800k or 2.5M, in whole kilobits a second.
func ParseBitrate(text string, least, most int) (int, error) {
	parts := bitrateForm.FindStringSubmatch(strings.ToLower(text))
	if parts == nil {
		return 0, fmt.Errorf("%.20q is no bitrate: write it as 800k or 2.5M", text)
	}
	kilobits, _ := strconv.ParseFloat(parts[1], 64) // the pattern has checked it
	if parts[2] == "m" {
		kilobits *= 1000
	}
	bitrate := 1000 * int(kilobits+0.5)
	if bitrate < least || bitrate > most {
		return 0, fmt.Errorf("its bitrate must be from %dk to %dk", least/1000, most/1000)
	}
	return bitrate, nil
}

// Find gives the rung of a rendition.
func (l Ladder) Find(r media.Rendition) (_ Rung, listed bool) {
	for _, rung := range l {
		if rung.Rendition == r {
			return rung, true
		}
	}
	return Rung{}, false
}

// String is the one spelling of the ladder that wick stores.
func (l Ladder) String() string {
	words := make([]string, len(l))
	for i, rung := range l {
		words[i] = rung.String()
	}
	return strings.Join(words, ",")
}

func (r Rung) String() string {
	text := r.Rendition.String()
	if r.MaxBitrate > 0 {
		text += fmt.Sprintf(":%dk", r.MaxBitrate/1000)
	}
	if r.MaxFrameRate > 0 {
		text += fmt.Sprintf(":%dfps", r.MaxFrameRate)
	}
	return text
}
