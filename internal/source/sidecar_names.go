package source

import (
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/label"
)

// One name has many spellings. Windows ignores case, and macOS writes é as e and an accent, so a file that was
// copied from either may differ from its film in bytes alone. Names are therefore compared only by this file.

// separators may follow the film's name in that of a companion.
const separators = "._- (["

// folded is the same for all spellings of a name.
func folded(name string) string {
	isASCII := !strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII })
	if isASCII {
		return strings.ToLower(name)
	}
	// Turkish has an i with a dot and one without, and which capital each has depends on the system's language.
	return norm.NFC.String(turkishI.Replace(cases.Fold().String(norm.NFD.String(name))))
}

var turkishI = strings.NewReplacer("i\u0307", "i", "ı", "i")

// spellings lists the usual ways to write the start of a name, for a store that can only be asked by exact prefix.
func spellings(prefix string) (all []string) {
	for _, cased := range []string{prefix, strings.ToLower(prefix), strings.ToUpper(prefix), cases.Title(language.Und).String(prefix)} {
		all = append(all, cased, norm.NFC.String(cased), norm.NFD.String(cased))
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func withoutExtension(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }

// remarkAfter gives a name less its extension, and less a stem if it starts with that as a whole word.
func remarkAfter(name, stem string) (remark string, named bool) {
	stem = folded(stem)
	if strings.HasPrefix(folded(name), stem) {
		for at, r := range name {
			if strings.ContainsRune(separators, r) && folded(name[:at]) == stem {
				return norm.NFC.String(withoutExtension(name[at:])), true
			}
		}
	}
	return norm.NFC.String(withoutExtension(name)), false
}

var (
	// episodeNumber ends "Ep 2" and "Ep.2", but not "Film 2001", "Film.H.264" or "Film.DD5.1".
	episodeNumber = regexp.MustCompile(`(^|[ _#-]|\pL\pL\.)\d{1,3}$`)
	// decimalPart starts ".1.en", but not a layout of channels such as ".5.1.en".
	decimalPart = regexp.MustCompile(`^\.\d{1,2}($|[ _-]|\.\D)`)
)

// continuesNumber reports whether a remark makes another number of the one that ends a stem.
// "Ep 2.1.en.srt" is more likely for episode 2.1 than for "Ep 2".
func continuesNumber(stem, remark string) bool {
	return episodeNumber.MatchString(stem) && decimalPart.MatchString(remark)
}

// resembles reports whether a name starts with a stem's words, if accents and punctuation are ignored.
// "Amelie.2001.en.srt" resembles "Amélie (2001)".
func resembles(name, stem string) bool {
	have, want := bareWords(withoutExtension(name)), bareWords(stem)
	return len(want) > 0 && len(have) >= len(want) && slices.Equal(have[:len(want)], want)
}

// shortens reports whether a name is the first words of a stem, and then at most a language and roles.
// "Film (2001).en.srt" shortens "Film (2001) - 1080p".
func shortens(name, stem string) bool {
	have, want := bareWords(withoutExtension(name)), bareWords(stem)
	shared := 0
	for shared < min(len(have), len(want)) && have[shared] == want[shared] {
		shared++
	}
	if shared == 0 {
		return false
	}
	rest := strings.Join(have[shared:], "_")
	return rest == "" || !label.MayBeAnothers(rest, true)
}

func bareWords(name string) []string {
	bare := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) || r == '\'' || r == '’' {
			return -1
		}
		return r
	}, norm.NFKD.String(folded(name)))
	return strings.FieldsFunc(bare, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// NamedFor reports whether a sidecar's name starts with that of its source.
func NamedFor(location, sidecar string) bool {
	_, named := remarkAfter(path.Base(sidecar), withoutExtension(path.Base(location)))
	return named || !strings.Contains(sidecar, "/")
}

// Describe gives the name of a file that an operator adds to a film, and what that name says of its track.
// In a name that does not start with the film's, only a language and roles count, and not before the first dot.
func Describe(filmLocation, location string) recipe.Sidecar {
	name := fileName(location)
	remark, named := remarkAfter(name, withoutExtension(fileName(filmLocation)))
	if !named {
		fields := strings.FieldsFunc(remark, func(r rune) bool { return r == '.' || r == '_' })
		first, earliest := len(fields), 0
		if len(fields) > 1 {
			earliest = 1 // the first field is a title, which may look like a language
		}
		for first > earliest && label.Named(strings.Join(fields[first-1:], ".")).Name == "" {
			first--
		}
		remark = strings.Join(fields[first:], ".")
	}
	return recipe.Sidecar{Name: "./" + name, Remark: remark}
}

func fileName(location string) string {
	u, err := url.Parse(location)
	if err == nil && IsURL(location) && !strings.HasPrefix(location, bucket.Scheme) {
		location = u.Path
	}
	return path.Base(location)
}

// IsSubtitles goes by a name's extension.
func IsSubtitles(name string) bool { return subtitleFiles.has(name) }
