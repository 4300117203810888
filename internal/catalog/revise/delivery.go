package revise

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// A removal or a label belongs to one exact track. A track that a probe finds is the same as an earlier one in two cases:
//
//   - It has the same content and streams.
//   - Failing that, it is the only mix or text of a file with the same name, and the file's own tag is unchanged.
//
// Any other track is new. Tags and places inside a file of several mixes prove nothing, since a corrected file may have
// other sound behind the same ones. Where a new track could be a removed or labelled one, the operator says which it is
// (question.go).

// delivery compares the tracks that a probe found with a title's.
type delivery struct {
	title      media.TitleID
	was, found *list
	removals   *media.Removals
	earlier    []*earlierTrack
	tracks     []*foundTrack

	removedBeforeDeletion media.Kinds // see Undelete
}

// earlierTrack is a listed track, for which a found one may stand.
type earlierTrack struct {
	entry
	origin  media.Origin
	stays   bool // whatever the delivery has
	isFound bool
}

// isFree reports whether a found track may still stand for it. One that stays may have any number of copies.
func (e *earlierTrack) isFree() bool { return !e.isFound || e.stays }

type foundTrack struct {
	entry
	origin media.Origin
	number string      // see trackNumber
	stereo *foundTrack // of its mix, if it is 5.1 or AC-3

	state   trackState
	earlier *earlierTrack // the track whose labels it takes
}

type trackState int

const (
	unmatched trackState = iota
	isNew
	isWanted
	isRemoved
)

// newDelivery takes the tracks of audio and subtitles among some earlier and found ones.
func newDelivery(old *media.Title, was, found *list, earlier, tracks []entry) *delivery {
	d := &delivery{title: old.ID.Base(), was: was, found: found, removals: removalsOf(old)}
	for _, e := range earlier {
		if e.Rendition.Kind() != media.Video {
			d.earlier = append(d.earlier, &earlierTrack{entry: e, origin: was.originOf(e)})
		}
	}
	var stereo *foundTrack
	for _, e := range tracks {
		if e.Rendition.Kind() == media.Video {
			continue
		}
		t := &foundTrack{entry: e, origin: found.originOf(e)}
		if r := found.recipeOf(e); r != nil && e.isDub() {
			t.number = trackNumber(r, e.InRecipe().Number())
		}
		if t.origin.Format == media.Plain {
			stereo = t
		} else {
			t.stereo = stereo
		}
		d.tracks = append(d.tracks, t)
	}
	return d
}

// covers reports whether the removal of one track is that of another too.
func covers(removal, o media.Origin) bool {
	return removal.Kind == o.Kind && removal.Content == o.Content && removal.Streams == o.Streams && removal.Format <= o.Format
}

func (t *foundTrack) hasContentOf(o media.Origin) bool {
	isByNumber := t.number != "" && o.Streams == t.number && o.Content == t.origin.Content
	return isByNumber || covers(o, t.origin)
}

func (t *foundTrack) isExactly(o media.Origin) bool {
	return t.hasContentOf(o) && o.Path == t.origin.Path
}

// hasNameOf also holds for a file that now says what an operator had to say for it.
func (t *foundTrack) hasNameOf(o media.Origin) bool {
	own := t.origin
	sameTag := own.Tag == o.Tag || own.Tag == media.Tag{Language: o.Language, Role: o.Tag.Role}
	return own.Alone && o.Alone && sameFileAndText(own, o) && sameTag && o.Format <= own.Format
}

// sameFileAndText tells a file's forced cues from the rest. A mix may come from other streams once it is corrected.
func sameFileAndText(a, b media.Origin) bool {
	sameText := a.Kind == media.Audio || a.Streams == b.Streams
	return a.Kind == b.Kind && a.Path == b.Path && sameText
}

// match says of each unmatched track whether it is a listed one, a removed one or new.
func (d *delivery) match() {
	// A removal whose content is still there can't have been corrected.
	missing := slices.DeleteFunc(slices.Clone(d.removals.Tracks), func(removal media.Origin) bool {
		return slices.ContainsFunc(d.tracks, func(t *foundTrack) bool { return t.hasContentOf(removal) })
	})
	d.matchBy((*foundTrack).isExactly, d.removals.Tracks, isWanted)
	d.matchBy((*foundTrack).hasContentOf, d.removals.Tracks, isNew)
	d.matchBy((*foundTrack).hasNameOf, missing, isWanted)
	for _, t := range d.tracks {
		switch {
		case t.state != unmatched:
		case t.stereo == nil:
			t.state = isNew
		default:
			t.state = d.stateOfSurround(t, missing)
		}
	}
}

// matchBy pairs mixes and texts by one test. It gives a state to a track that passes for a listed and a removed one.
func (d *delivery) matchBy(same func(*foundTrack, media.Origin) bool, removals []media.Origin, ifBoth trackState) {
	for _, t := range d.tracks {
		if t.state != unmatched || t.stereo != nil {
			continue
		}
		wasRemoved := slices.ContainsFunc(removals, func(removal media.Origin) bool { return same(t, removal) })
		at := slices.IndexFunc(d.earlier, func(e *earlierTrack) bool { return e.isFree() && same(t, e.origin) })
		switch {
		case at < 0 && wasRemoved:
			t.state = isRemoved
		case at < 0:
		case wasRemoved && ifBoth == isNew && !d.earlier[at].stays:
			t.state = isNew
		default:
			t.succeed(d.earlier[at])
		}
	}
}

func (t *foundTrack) succeed(e *earlierTrack) { t.state, t.earlier, e.isFound = isWanted, e, true }

// stateOfSurround is for a mix's 5.1 or AC-3. An operator may have removed that alone.
func (d *delivery) stateOfSurround(t *foundTrack, missing []media.Origin) trackState {
	earlier := t.stereo.earlier
	wasListed := earlier != nil && slices.ContainsFunc(d.earlier, func(e *earlierTrack) bool {
		return e.file == earlier.file && e.origin.Streams == earlier.origin.Streams && e.origin.Format == t.origin.Format
	})
	byContent := func(removal media.Origin) bool { return t.hasContentOf(removal) && !t.stereo.hasContentOf(removal) }
	byName := func(removal media.Origin) bool { return t.hasNameOf(removal) && removal.Format != media.Plain }
	switch {
	case wasListed:
		return isWanted
	case t.stereo.state == isRemoved, slices.ContainsFunc(d.removals.Tracks, byContent), slices.ContainsFunc(missing, byName):
		return isRemoved
	case earlier != nil && t.stereo.hasContentOf(earlier.origin): // only the profile has changed
		return isWanted
	}
	return isNew
}

// isOut reports whether a track stays out. A mix's later formats go with its earlier ones.
func (d *delivery) isOut(t *foundTrack) bool {
	return slices.ContainsFunc(d.tracks, func(other *foundTrack) bool {
		isEarlierFormat := t.stereo != nil && other.stereo == t.stereo && other.origin.Format < t.origin.Format
		decides := other == t || other == t.stereo || isEarlierFormat
		return decides && other.state == isRemoved
	})
}

// wanted gives the tracks that go in, with the labels of those that they stand for. None is a copy of one that stays.
func (d *delivery) wanted(label func(heir *media.Track, old media.Track)) (tracks []entry) {
	for _, t := range d.tracks {
		earlier := t.earlier
		if t.stereo != nil {
			earlier = t.stereo.earlier
		}
		isCopy := earlier != nil && earlier.stays
		if isCopy || d.isOut(t) {
			continue
		}
		e := t.entry
		if earlier != nil {
			label(&e.Track, earlier.Track)
		}
		tracks = append(tracks, e)
	}
	return tracks
}

// keepLabels gives a track the labels that an operator set on an earlier one. A language or a role that the operator
// left as the file had it goes on following the file, as when two dubs are swapped to correct their names.
func keepLabels(heir *media.Track, old media.Track) {
	if !old.Labelled {
		return
	}
	now, given := ownTag(*heir), Labels{}
	if old.OwnTag != nil && old.Language == old.OwnTag.Language && now.Language != "" {
		given.Language = &now.Language
	}
	if old.OwnTag != nil && old.Role == old.OwnTag.Role && now.Role != media.Main {
		given.Role = &now.Role
	}
	labelsOf(old).putOn(heir)
	heir.OwnTag, heir.Labelled = &now, true
	given.putOn(heir)
}

// record gives a list the title's removals, less those that an operator has taken back.
func (d *delivery) record(next *list) {
	for _, t := range d.tracks {
		isCorrectedSurround := t.stereo != nil && t.state == isRemoved && t.stereo.state != isRemoved && !slices.ContainsFunc(d.removals.Tracks, t.hasContentOf)
		if !d.isOut(t) {
			d.removals.Tracks = slices.DeleteFunc(d.removals.Tracks, t.isExactly)
		} else if isCorrectedSurround { // its mix will be known by this content from now on
			d.removals.Tracks = append(d.removals.Tracks, t.origin)
		}
	}
	next.setRemovals(d.removals)
}

// setRemovals stores removals. Once a file has given a listed track, its name no longer stands for a removed one.
func (l *list) setRemovals(removals *media.Removals) {
	for _, e := range l.tracks {
		if e.Rendition.Kind() == media.Video || len(removals.Tracks) == 0 {
			continue
		}
		listed := l.originOf(e)
		for i, removal := range removals.Tracks {
			if sameFileAndText(removal, listed) && removal.Format == listed.Format {
				removals.Tracks[i].Alone = false
			}
		}
	}
	l.base.Removals, l.base.Unwanted = removals, nil
}
