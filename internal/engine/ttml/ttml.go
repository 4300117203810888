// Package ttml reads subtitles in TTML, whose profiles include IMSC, EBU-TT, SMPTE-TT, DFXP and iTT.
//
// A document is not a list of cues. Every element has an interval, text is shown only through a region, and a style
// may change at any moment. So the reader follows the steps of the specification, https://www.w3.org/TR/ttml2/:
//
//   - tree.go parses the document, and styles.go gives each element its specified styles.
//   - timing.go gives each element its interval.
//   - flow.go finds what each paragraph shows in each region, between one change and the next.
//   - place.go says where on the picture that is, and cue.Compose joins what shows together.
//
// Titles keep the cues that this package gave them, so its output may change only for a new version of the recipe.
package ttml

import (
	"errors"
	"fmt"
	"regexp"
	"unicode/utf8"

	"golang.org/x/net/html/charset"

	"github.com/wick-cluster/wick/internal/engine/cue"
)

// ErrImages says that a document has pictures in place of text, as IMSC's Image Profile does.
var ErrImages = errors.New("it is pictures, and wick takes only text")

// Parse gives a document's cues. If some of them are marked as forced, a second track has those alone.
func Parse(text string, film cue.Film) ([]cue.Track, error) { return parse(text, film, true) }

// Parse6 is Parse for recipes 5 and 6, in which a stray end tag ends the document.
func Parse6(text string, film cue.Film) ([]cue.Track, error) { return parse(text, film, false) }

func parse(text string, film cue.Film, balances bool) ([]cue.Track, error) {
	d, err := parseTree(text, balances)
	if err != nil {
		return nil, err
	}
	d.resolveStyles()
	clock := newClock(d.root, film)
	if err := clock.schedule(d); err != nil {
		return nil, err
	}
	f := newFlow(d, film)
	if err := f.run(); err != nil {
		return nil, err
	}
	if d.images > 0 && len(f.all) == 0 {
		return nil, ErrImages
	}

	whole := cue.Track{Language: f.mainLanguage(), Pace: clock.pace(), Origin: clock.startOfProgramme(d), Notes: clock.notes()}
	if d.images > 0 {
		whole.Notes = append(whole.Notes, fmt.Sprintf("lacks %d of its cues: they are pictures", d.images))
	}
	if d.afterRoot > 0 {
		whole.Notes = append(whole.Notes, fmt.Sprintf("goes on after </tt>, and is left out from line %d", d.afterRoot))
	}
	if f.unplaced > 0 {
		whole.Notes = append(whole.Notes, fmt.Sprintf("has text in no region, which TTML does not show, first on line %d", f.unplaced))
	}
	if line := firstOutsideParagraphs(d.root); line > 0 {
		whole.Notes = append(whole.Notes, fmt.Sprintf("has text outside any <p>, which is left out, first on line %d", line))
	}
	if line := firstUntimely(d.root); line > 0 {
		whole.Notes = append(whole.Notes, fmt.Sprintf("has text that its times never show, first on line %d: "+
			"in TTML, an element's times count from the start of its parent, and end with it", line))
	}
	if others := f.languagesBeside(whole.Language); len(others) > 0 {
		whole.Notes = append(whole.Notes, fmt.Sprintf("has much text in %.40q beside that in %.40q, and shows both: give each language a file of its own",
			others[0], whole.Language))
	}
	whole.Cues, err = cue.Compose(f.all)
	if err != nil {
		return nil, err
	}
	forced := whole
	forced.Part, forced.Notes = cue.ForcedPart, nil
	forced.Cues, err = cue.Compose(f.forced)
	if err != nil {
		return nil, err
	}
	switch {
	case len(whole.Cues) == 0:
		return nil, nil
	case len(forced.Cues) == 0:
		return []cue.Track{whole}, nil
	}
	return []cue.Track{whole, forced}, nil
}

var declaration = regexp.MustCompile(`\A\s*<\?xml\s[^>]*\bencoding\s*=\s*["']([\w.-]+)`)

// InUTF8 converts a file of XML from the encoding that it declares. It leaves any other file as it is, and one that
// is valid UTF-8 too, since an editor that converts a file leaves its declaration alone.
func InUTF8(data []byte) []byte {
	declared := declaration.FindSubmatch(data)
	if declared == nil || utf8.Valid(data) {
		return data
	}
	encoding, name := charset.Lookup(string(declared[1]))
	if encoding == nil || name == "utf-8" || name == "utf-16le" {
		return data
	}
	converted, err := encoding.NewDecoder().Bytes(data)
	if err != nil {
		return data
	}
	return converted
}
