package catalog

import (
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/wick-cluster/wick/internal/media"
)

// A listing knows only the files that are there now, so the id that it gives one depends on the others:
// on whether a second has the same name, and on the links that lead to it. Every id that a file can
// get follows from its paths, though, so an import can look for the one that the file already has.

// These bound the work for one row.
const (
	maxDepth      = 32 // names in a path from the folder that was listed
	maxOtherPaths = 32
)

// Naming is one path to a listed file, and the ids that go with it.
type Naming struct {
	Path   string        // from the folder that was listed
	Source string        // the whole location
	Plain  media.TitleID // for a file that shares it with no other; empty if the path makes no id
	Hashed media.TitleID // which only this path has
}

func namingOf(root, relative string) Naming {
	const hashDigits = 8
	id, whole := slug(withoutExtension(relative))
	hash := sha256.Sum256([]byte(relative))
	n := Naming{Path: relative, Source: root + relative}
	n.Hashed = media.TitleID(strings.TrimPrefix(fmt.Sprintf("%.*s-%x", MaxIDLength-hashDigits-1, id, hash[:hashDigits/2]), "-"))
	if whole && CheckID(id) == nil {
		n.Plain = media.TitleID(id)
	}
	return n
}

// Namings gives the paths to a row's file, its own first. It gives none unless a listing made the row's id.
//
// A folder whose name has no letter or digit leaves no trace in an id. The listing may then have begun
// at either side of it, and the outer one is the likelier.
func (r *Row) Namings() (namings []Naming) {
	// An operator may have edited the name that a listing gave, or its path, and yet kept its id.
	hasListedPath := r.Name != "" && media.IsListable(r.Source)
	at, root := len(r.Source), ""
	for range maxDepth {
		at = strings.LastIndexByte(r.Source[:at], '/')
		if at < 0 {
			break
		}
		own := namingOf(r.Source[:at+1], r.Source[at+1:])
		looksListed := hasListedPath || r.HasListedName()
		hasPlainID := r.ID == own.Plain && looksListed
		if r.ID == own.Hashed || hasPlainID {
			namings, root = slices.Insert(namings, 0, own), r.Source[:at+1]
		}
	}
	if namings == nil && at > 0 && hasListedPath { // a listing from above maxDepth may have given any id
		return []Naming{{Path: r.Source[at+1:], Source: r.Source, Hashed: r.ID}}
	}
	unsure := len(namings) > 1
	for other := range strings.SplitSeq(r.OtherPaths, betweenPaths) {
		if root != "" && other != "" && len(namings) <= maxOtherPaths {
			namings = append(namings, namingOf(root, other))
			if unsure {
				namings[len(namings)-1].Source = r.Source // which is the same file, and surely there
			}
		}
	}
	return namings
}

// HasListedName reports whether a row has the name that a listing gives to its file.
func (r *Row) HasListedName() bool { return r.Name == trim(nameOf(r.Source)) }

// IsListedID reports whether a listing could have given an id to the file at a location.
func IsListedID(id media.TitleID, location string) bool {
	return (&Row{ID: id, Name: nameOf(location), Source: location}).Namings() != nil
}

// EndOfID is how a file's plain id ends, whichever folder is listed.
func EndOfID(file string) string {
	end, _ := slug(nameOf(file))
	return end
}

func nameOf(file string) string { return withoutExtension(path.Base(file)) }

func withoutExtension(file string) string { return strings.TrimSuffix(file, path.Ext(file)) }

// idsFor names each file after its first path. Where that loses letters, or another file has a path
// of the same name, a hash of the path is added.
func idsFor(videos []video) []media.TitleID {
	const several = -1
	owners, namings := map[media.TitleID]int{}, make([]Naming, len(videos))
	for i, v := range videos {
		for n, relative := range v.paths {
			naming := namingOf("", relative)
			if n == 0 {
				namings[i] = naming
			}
			if owner, owned := owners[naming.Plain]; owned && owner != i {
				owners[naming.Plain] = several
			} else {
				owners[naming.Plain] = i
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
