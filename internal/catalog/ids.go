package catalog

import (
	"crypto/sha256"
	"fmt"
	"path"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/wick-cluster/wick/internal/media"
)

// A listing knows only the files that are there now, so the id that it gives one depends on whether another has the
// same name. That does no harm: an import knows a listed file by its content, and keeps the id that its title has.

// naming has the ids that a path from the listed folder can give.
type naming struct {
	Plain  media.TitleID // for a file that shares it with no other; empty if the path makes no id
	Hashed media.TitleID // which only this path has
}

func namingOf(relative string) (n naming) {
	const hashDigits = 8
	id, whole := slug(withoutExtension(relative))
	hash := sha256.Sum256([]byte(relative))
	n.Hashed = media.TitleID(strings.TrimPrefix(fmt.Sprintf("%.*s-%x", MaxIDLength-hashDigits-1, id, hash[:hashDigits/2]), "-"))
	if whole && CheckID(id) == nil {
		n.Plain = media.TitleID(id)
	}
	return n
}

// HasOwnName reports whether a row has a name, other than the one that a listing gives to its file.
func (r *Row) HasOwnName() bool { return r.HasName && r.Name != trim(nameOf(r.Source)) }

// IsListedID reports whether a listing could have given an id to the file at a location. That is a guess, which is
// good only for a warning.
func IsListedID(id media.TitleID, location string) bool {
	for _, rest, isBelow := strings.Cut(location, "/"); isBelow; _, rest, isBelow = strings.Cut(rest, "/") {
		if n := namingOf(rest); id == n.Plain || id == n.Hashed {
			return media.IsListable(location)
		}
	}
	return false
}

func nameOf(file string) string { return withoutExtension(path.Base(file)) }

func withoutExtension(file string) string { return strings.TrimSuffix(file, path.Ext(file)) }

// idsFor names each file after its first path. Where that loses letters, or another file has a path
// of the same name, a hash of the path is added.
func idsFor(videos []video) []media.TitleID {
	const several = -1
	owners, namings := map[media.TitleID]int{}, make([]naming, len(videos))
	for i, v := range videos {
		for n, relative := range v.paths {
			ids := namingOf(relative)
			if n == 0 {
				namings[i] = ids
			}
			if owner, owned := owners[ids.Plain]; owned && owner != i {
				owners[ids.Plain] = several
			} else {
				owners[ids.Plain] = i
			}
		}
	}
	ids := make([]media.TitleID, len(videos))
	for i, n := range namings {
		ids[i] = n.Plain
		if n.Plain == "" || owners[n.Plain] == several {
			ids[i] = n.Hashed
		}
	}
	return ids
}

// slug is text in lower-case ASCII, with hyphens between its words. It reports whether every letter was kept.
func slug(text string) (_ string, whole bool) {
	whole = true
	words := strings.Fields(strings.Map(func(c rune) rune {
		switch letter := unicode.IsLetter(c) || unicode.IsDigit(c); {
		case unicode.Is(unicode.Mn, c): // an accent
			return -1
		case c == '_', letter && c < unicode.MaxASCII:
			return unicode.ToLower(c)
		case letter:
			whole = false
		}
		return ' '
	}, norm.NFD.String(text)))
	return strings.Join(words, "-"), whole
}
