package ledger

import (
	"cmp"

	"github.com/wick-cluster/wick/internal/media"
)

// Several revisions of a title may list one track, each with a ladder of its own and its own place for the file.
// A request has only the track's name, so the ledger must choose. It takes the live revision if that lists the
// track. So staging a revision changes nothing for viewers: neither the file that their segments are made from,
// nor the rungs that they are steered to.

// readNamed finds the revision that has a hashed name, or else the track. It goes by a staged revision only if no
// other has the name.
func (l *Ledger) readNamed(name media.TitleID) (*media.Title, bool, error) {
	revision, err := l.chooseRevision(name, func(t *media.Title) bool { return !t.Staged })
	if revision == nil {
		return nil, false, err
	}
	revision, err = unhideIfAired(l.db, revision)
	if err != nil {
		return nil, false, err
	}
	track := trackNamed(revision, name)
	if track == nil {
		return revision, true, nil
	}
	own := revision.OfTrack(track.Rendition)
	if own.Plan.Source != nil && revision.IsRetired() {
		err = l.poolLocations(own)
	}
	return own, err == nil, err
}

// poolLocations lets a retired revision's track be made from the file of any revision that lists it. Operators erase
// retired files, and a staged revision may need the track. Subtitles can lie beside a master with other content, which
// is then no copy, but only where to look for them: every block and every cue is checked in any case.
func (l *Ledger) poolLocations(own *media.Title) error {
	pooled := *own.Plan.Source
	err := eachLiving(l.db, own.ID, func(revision *media.Title) bool {
		if track := trackNamed(revision, own.ID); track != nil && pooled.Digest != nil {
			theirs := revision.Plan.OfFile(track.File).Source
			if !theirs.SameDigest(&pooled) {
				theirs = &media.Source{Location: theirs.Location, Within: theirs.Within, Fingerprint: pooled.Fingerprint}
			}
			pooled = pooled.WithAllOf(theirs)
		}
		return true
	})
	own.Plan.Source = &pooled
	return err
}

// RevisionWith finds the revision under which an operator hears of a track. That is a retired one only if no other
// lists the track.
func (l *Ledger) RevisionWith(name media.TitleID) (*media.Title, bool, error) {
	revision, err := l.chooseRevision(name, func(t *media.Title) bool { return !t.IsRetired() })
	if revision == nil || trackNamed(revision, name) == nil {
		return nil, false, err
	}
	return revision, true, nil
}

// chooseRevision picks among the revisions that have a name, or a track with it: the live one, or else the newest
// that is preferred, or else the newest. It gives nil if there is none.
func (l *Ledger) chooseRevision(name media.TitleID, isPreferred func(*media.Title) bool) (*media.Title, error) {
	listed, err := listingOf(l.db, name)
	if err != nil {
		return nil, err
	}
	var preferred, newest *media.Title
	for number := listed.Revision; number >= 1; number-- {
		revision, living, err := l.Title(name.At(number))
		if err != nil {
			return nil, err
		}
		if !living || !hasName(revision, name) {
			continue
		}
		if isLive := !revision.Staged && !revision.IsRetired(); isLive {
			return revision, nil
		}
		if isPreferred(revision) {
			preferred = cmp.Or(preferred, revision)
		}
		newest = cmp.Or(newest, revision)
	}
	return cmp.Or(preferred, newest), nil
}

func hasName(revision *media.Title, name media.TitleID) bool {
	if trackNamed(revision, name) != nil {
		return true
	}
	return revision.Plan.Named && revision.Content() == name
}
