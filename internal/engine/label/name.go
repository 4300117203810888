package label

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

// varieties are the words by which people name a region or a script beside a language.
var varieties = map[string]string{
	"brazil": "BR", "brazilian": "BR", "brasil": "BR", "portugal": "PT", "spain": "ES", "castilian": "ES", "españa": "ES",
	"latinamerica": "419", "latinamerican": "419", "latino": "419", "latinoamérica": "419", "mexico": "MX", "mexican": "MX",
	"canada": "CA", "canadian": "CA", "british": "GB", "american": "US", "simplified": "Hans", "traditional": "Hant",
	"chs": "Hans", "cht": "Hant", "unitedstates": "US", "unitedkingdom": "GB", "france": "FR", "taiwan": "TW", "hongkong": "HK", "european": european,
}

// european stands for the country whose code is the language's.
const european = "*"

var (
	fields       = regexp.MustCompile(`[^._()\[\],]+`)
	words        = regexp.MustCompile(`\d+|[^._()\[\],\s\d-]+`)
	twoWords     = regexp.MustCompile(`(?i)\b(latin|hearing|non|not|united|hong)[ -](american?|impaired|forced|states|kingdom|kong)\b`)
	regionOrKind = regexp.MustCompile(`^([A-Za-z]{2}|419|(?i:hans|hant|latn|cyrl))$`)
)

// naming is what the words of a file's name have said so far.
type naming struct {
	media.Track
	isAudio bool
	variety string
	hi      int // how often it has that word, which is Hindi if there is no other language, and else "hearing impaired"
	ends    int // where the language's word does
}

// Named labels a file of subtitles by what its name adds to the film's, such as ".en.forced" or " - English".
// The track's Name is whatever words are left over. Pass it to Complete.
func Named(remark string) media.Track { return readName(naming{}, remark) }

// NamedAudio is Named for a file of audio. There "AD" marks an audio description, and is not Andorra.
func NamedAudio(remark string) media.Track {
	named := readName(naming{isAudio: true}, remark)
	if named.Role == media.Captions {
		named.Role = media.Main
	}
	return named
}

func readName(n naming, remark string) media.Track {
	var left []string
	for _, field := range fields.FindAllStringIndex(strings.ReplaceAll(remark, " - ", " , "), -1) {
		// A field's words count only if all are known: in "Notes to the film", "to" is not Tongan.
		text, tried := remark[field[0]:field[1]], n
		joined := twoWords.ReplaceAllString(text, "$1$2")
		if slices.ContainsFunc(words.FindAllStringIndex(joined, -1), func(at []int) bool {
			return !tried.take(joined[at[0]:at[1]], field[0]+at[0], remark)
		}) {
			left = append(left, strings.Trim(text, " -"))
		} else {
			n = tried
		}
	}
	if n.hi > 0 && n.Language == "" {
		n.Language, n.hi = "hi", n.hi-1
	}
	if n.hi > 0 {
		n.Role = media.Captions
	}
	base, _, _ := strings.Cut(n.Language, "-")
	if n.variety == european {
		n.variety = base
	}
	n.Language = cmp.Or(Language(strings.TrimSuffix(n.Language+"-"+n.variety, "-")), Language(n.Language), base)
	n.Name = strings.Join(left, " ")
	return n.Track
}

// take reports whether it knows a word, which starts at a place in the remark.
func (n *naming) take(word string, at int, remark string) bool {
	switch lower := strings.ToLower(word); {
	case lower == "forced" || lower == "foreign":
		n.Forced = true
	case lower == "default":
		n.Default = true
	case lower == "sdh" || lower == "cc" || lower == "hearingimpaired":
		n.Role = media.Captions
	case lower == "ad" && n.isAudio:
		n.Role = media.Description
	case lower == "hi":
		n.hi++
	case varieties[lower] != "":
		n.Language, n.variety = cmp.Or(n.Language, Language(word)), varieties[lower]
	case n.Language != "" && continuesTag(remark, word, at, n.ends):
		n.Language, n.ends = n.Language+"-"+word, at+len(word)
	case strings.Trim(lower, "0123456789") == "" || lower == "nonforced" || lower == "notforced" || lower == "full" || lower == "orig":
	case n.Language == "" && Language(word) != "":
		n.Language, n.ends = Language(word), at+len(word)
	default:
		return false
	}
	return true
}

// NotClearlyOwn is why a file is left out that may belong to another film.
const NotClearlyOwn = "it may be another film's: put it beside this one, with the same name and then a dot and its language"

var numbered = regexp.MustCompile(`^\W*\d`)

// MayBeAnothers reports whether a file whose name is doubtful says anything but a language and roles.
// A number may be that of a sequel or an episode.
func MayBeAnothers(remark string, doubtful bool) bool {
	named := Named(remark)
	isClear := named.Name == "" && named != media.Track{} && !numbered.MatchString(remark)
	return doubtful && !isClear
}

// continuesTag reports whether the word at an offset of a remark is the region or script of the language
// tag that ends at tagEnd. It is in "pt_br" and ".pt.BR", whereas ".en.fr" and "en - fr" name two languages.
func continuesTag(remark, word string, at, tagEnd int) bool {
	if !regionOrKind.MatchString(word) || at > tagEnd+2 {
		return false
	}
	if word != strings.ToLower(word) {
		return true
	}
	if at != tagEnd+1 {
		return false
	}
	return remark[tagEnd] != '.' || word == "br"
}
