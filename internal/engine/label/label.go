// Package label works out the language, name and role by which a viewer chooses a track.
package label

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/language"
	"golang.org/x/text/language/display"

	"github.com/wick-cluster/wick/internal/media"
)

const maxName = 80 // characters

// customs are codes that sites of subtitles have made up, or that people take from a country's.
var customs = map[string]string{
	"pob": "pt-BR", "pb": "pt-BR", "ptbr": "pt-BR", "spl": "es-419", "es-la": "es-419", "chs": "zh-Hans", "zhs": "zh-Hans", "cht": "zh-Hant", "zht": "zh-Hant",
	"scc": "sr", "jp": "ja", "cz": "cs", "dk": "da", "gr": "el", "farsi": "fa", "norwegian": "no",
}

// Language gives the BCP 47 tag for a code of two or three letters, a tag, or a language's name in
// English or in itself. It is empty if the text is none of those.
func Language(text string) string {
	text = strings.TrimSpace(text)
	if tag, err := language.All.Parse(cmp.Or(customs[strings.ToLower(text)], text)); err == nil {
		// Nearly any three letters are the code of some language.
		if base, sure := tag.Base(); sure == language.Exact && display.English.Languages().Name(base) != "" && base.String() != "zxx" {
			if tag.String() == "nb" || len(tag.String()) > maxName {
				return base.String()
			}
			return tag.String()
		}
	}
	for _, tag := range display.Supported.Tags() {
		base, _ := tag.Base()
		matches := strings.EqualFold(text, display.English.Languages().Name(base)) || strings.EqualFold(text, display.Self.Name(base))
		if text != "" && matches {
			return base.String()
		}
	}
	return ""
}

// Words by which people mark a track in its title, where a container has no flag or they did not set it.
var (
	commentary  = regexp.MustCompile(`(?i)\b(commentary|commentaires?|(audio)?kommentar|comentarios?)\b`)
	description = regexp.MustCompile(`(?i)\b(audio[ -]?des[ck]ri\w+|descriptive|described|(?-i:AD|DVS))\b`)
	// otherAD is a year or a denial.
	otherAD = regexp.MustCompile(`\d\d AD\b|\bAD[ .]\d\d|\b(?i:no|non|without)[ -]AD\b`)
	// capitalAD may be a word of a name, as in AD ASTRA, unless a word beside it is a language or an audioWord.
	capitalAD = regexp.MustCompile(`(?:\b([A-Za-z]{3,})[ .])?\bAD[ .]([A-Z]{4,})`)
	audioWord = regexp.MustCompile(`(?i)^(mono|stereo|surround|atmos|dolby|audio|track|mix|mixed|version|narration|narrated|flac|opus)$`)
	captions  = regexp.MustCompile(`(?i)\b(sdh|cc|hearing[ -]impaired)\b`)
	forced    = regexp.MustCompile(`(?i)\bforced\b`)
	notForced = regexp.MustCompile(`(?i)\b(non|not)[ -]forced\b`)
)

// Partial matches the titles of audio that lacks a part of the programme, such as the speech.
var Partial = regexp.MustCompile(`(?i)\b(m ?& ?e|music (and|&) effects|(music|score|effects)[ -]only|isolated (score|music)|karaoke)\b`)

var roleNames = map[media.Role]string{media.Commentary: "commentary", media.Description: "audio description", media.Captions: "SDH"}

// Complete fills in a track from what a file says of it. The track has the file's flags already.
func Complete(t *media.Track, kind media.Kind, code, title string) {
	t.Language, t.Name = Language(code), clean(title)
	if forced.MatchString(title) && !notForced.MatchString(title) {
		t.Forced = true
	}
	t.Forced = t.Forced && kind == media.Subtitles
	switch {
	case t.Role != media.Main:
	case commentary.MatchString(title):
		t.Role = media.Commentary
	case kind == media.Audio && namesDescription(title):
		t.Role = media.Description
	case kind == media.Subtitles && captions.MatchString(title):
		t.Role = media.Captions
	}
	if t.Name != "" {
		return
	}
	if t.Language != "" {
		tag := language.Make(t.Language)
		t.Name = cmp.Or(display.Self.Name(tag), display.English.Tags().Name(tag))
	}
	remark := roleNames[t.Role]
	if t.Forced {
		remark = "forced"
	}
	if t.Name != "" && remark != "" {
		remark = " (" + remark + ")"
	}
	t.Name += remark
}

func namesDescription(title string) bool {
	isOfAudio := func(word string) bool { return audioWord.MatchString(word) || Named("."+word).Language != "" }
	title = otherAD.ReplaceAllString(title, "")
	if words := capitalAD.FindStringSubmatch(title); words != nil && !slices.ContainsFunc(words[1:], isOfAudio) {
		title = strings.Replace(title, words[0], words[1], 1)
	}
	return description.MatchString(title)
}

// clean makes a title one short line.
func clean(title string) string {
	words := strings.FieldsFunc(strings.ToValidUTF8(title, "\uFFFD"), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) })
	return fmt.Sprintf("%.*s", maxName, strings.Join(words, " "))
}
