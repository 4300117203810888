package importer

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// The ledger holds each profile's present definition, and a title's recipe holds a copy of the one that it was
// planned with. So to change or delete a profile changes no title. A title follows by an import that may replace it.

var errNotTheSameSource = errors.New("its source has changed too: import it with --replace")

// ProfileSetting is a profile as the ledger stores it.
func ProfileSetting(p profile.Definition) (ledger.Setting, error) {
	value, err := cbor.Marshal(p)
	return ledger.Setting{Name: ledger.ProfilePrefix + p.Name, Value: value}, err
}

// FindProfile gives a profile's present definition.
func FindProfile(l *ledger.Ledger, name string) (_ profile.Profile, defined bool) {
	var d profile.Definition
	value, isSet := l.Setting(ledger.ProfilePrefix + name)
	defined = isSet && codec.Unmarshal(value, &d) == nil && !d.Deleted
	return d.Profile, defined
}

// EachProfiled visits each title's live revision and its newest, if they have a profile.
func EachProfiled(l *ledger.Ledger, visit func(*media.Title, profile.Profile)) error {
	return l.EachTitle(func(title *media.Title) bool {
		p := recipe.OptionsOf(&title.Plan).Profile
		if p.Name != "" && !title.IsRetired() {
			visit(title, p)
		}
		return true
	})
}

// ListOutdated makes the import one of the titles that have an earlier definition of a profile. It changes
// nothing else about them, and puts each in as soon as it has been read.
func (r *Import) ListOutdated(present profile.Profile) error {
	r.Replace, r.SkipBad, r.onlyProfile = true, true, true
	return EachProfiled(r.Ledger, func(title *media.Title, p profile.Profile) {
		switch {
		case p.Name != present.Name, p == present:
		case title.Replaced:
			r.stagedTitles = append(r.stagedTitles, title.ID.Base())
		default:
			r.Rows = append(r.Rows, catalog.Row{ID: title.ID.Base(), Source: title.Plan.Source.Location, Popularity: title.Popularity})
		}
	})
}

// profileFor says which profile a row's title is to have, given the one that it has. An empty cell keeps its name.
func (r *Import) profileFor(row *catalog.Row, had profile.Profile) (profile.Profile, error) {
	name := cmp.Or(row.Profile, had.Name, profile.Standard)
	present, defined := FindProfile(r.Ledger, name)
	followsDefinition := defined && r.Replace
	switch {
	case name == profile.Standard:
		return profile.Profile{}, nil
	case name == had.Name && !followsDefinition:
		return had, nil
	case !defined:
		return present, fmt.Errorf(`there is no profile %q: define it with "wick profile set"`, name)
	}
	return present, nil
}

// optionsOf gives those of a title that may not exist.
func optionsOf(title *media.Title) recipe.Options {
	if title == nil {
		return recipe.Options{}
	}
	return recipe.OptionsOf(&title.Plan)
}
