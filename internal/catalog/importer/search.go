package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// After an import from a new place, operators erase the old one. So an import looks near the row's file for each
// file of every living revision. Paths only suggest where to look: a digest proves what is found.

// goneWithin is how long a store has to say whether it still has a file that was found elsewhere.
const goneWithin = 2 * time.Second

// search looks for a title's files, given where a row has its master.
type search struct {
	*Import
	base     *media.Title  // the revision that the row is compared with
	location string        // of the row's file
	same     *media.Source // the record of that, if it has the content of the base's master
	probed   *media.Plan   // of the row's file, or nil
}

// run gives all that it finds, even with an error. That matches encode.ErrSource if the row's place lacks one of the
// base's dubs or sidecars.
func (s search) run(ctx context.Context, living []*media.Title) (seen sightings, lack error) {
	for _, file := range filesOf(append([]*media.Title{s.base}, living...)) {
		found, absent := s.find(ctx, file)
		if len(found) == 0 && absent != nil && file.isDub && file.revision == s.base && s.hasMoved() && lack == nil {
			lack = fmt.Errorf("its %s is not at the new place (%w): put it there too, or make a new revision with --replace and --leave", file.track, fromSources(absent))
		}
		seen.found = append(seen.found, found...)
	}
	if lack == nil && s.same != nil && source.Redact(s.location) != source.Redact(s.base.Plan.Source.Location) {
		lack = fromSources(s.checkSidecars(ctx, s.base, s.same))
		if errors.Is(lack, encode.ErrSource) {
			lack = fmt.Errorf("its subtitles are not at the new place (%w): put them there too, or make a new revision with --replace and --leave", lack)
		}
	}
	if lack != nil { // a bare copy is no substitute, and the old location still shows how the dubs lay beside it
		for i := range seen.found {
			seen.found[i].isBare = true
		}
		return seen, lack
	}
	for _, found := range seen.found {
		for _, at := range found.file.Locations() {
			works := slices.ContainsFunc(seen.found, func(other sighting) bool { return other.at.Location == at.Location && other.at.SameContent(&at) })
			if !works && !seen.isGone(&at) && s.isGone(ctx, &at) {
				seen.gone = append(seen.gone, at)
			}
		}
	}
	return seen, nil
}

func (s search) hasMoved() bool { return s.location != s.base.Plan.Source.Location }

// find also says why a file is not where it would be if it had moved with the master.
func (s search) find(ctx context.Context, file knownFile) (found []sighting, absent error) {
	if s.same != nil && file.SameRecord(s.base.Plan.Source) {
		return []sighting{{file: file, at: *s.same, withMaster: true}}, nil
	}
	master, own := s.base.Plan.Source, file.revision.Plan.Source
	movesAlong := own != nil && own.Location == master.Location
	var expected []string
	if !file.SameDigest(master) || file.Location == master.Location { // another revision's copy of the master has sidecars of its own
		expected = s.expected(file)
	}
	for _, there := range s.readWhole() {
		switch {
		case !there.SameDigest(file.Source):
		case slices.Contains(expected, there.Location):
			return []sighting{{file: file, at: *there, withMaster: movesAlong}}, nil
		default:
			found = append(found, sighting{file: file, at: *there})
		}
	}
	for _, location := range expected {
		if location == file.Location && !s.hasMoved() && len(file.Copies) == 0 {
			break
		}
		var there source.Recognition
		there, absent = s.Sources.Recognize(ctx, file.Source, location, false)
		if isProved := !there.Unknown || location == file.Location; absent == nil && isProved {
			return append(found, sighting{file: file, at: there.Record, withMaster: movesAlong}), nil
		}
	}
	if places := s.otherPlaces(file); len(places) > 0 && s.isGone(ctx, file.Source) {
		for _, location := range places {
			if there, err := s.Sources.Recognize(ctx, file.Source, location, false); err == nil && !there.Unknown {
				return append([]sighting{{file: file, at: there.Record}}, found...), nil
			}
		}
	}
	return found, absent
}

// expected lists where a file would be if it had come with the master, from any place at which the two lay together.
func (s search) expected(file knownFile) (places []string) {
	for _, master := range s.base.Plan.Source.Locations() {
		for _, at := range file.Locations() {
			for _, place := range source.MovedWith(at.Location, master.Location, s.location) {
				if !slices.Contains(places, place) {
					places = append(places, place)
				}
			}
		}
	}
	return places
}

// readWhole lists the files whose digests the row has shown.
func (s search) readWhole() (read []*media.Source) {
	if s.probed != nil {
		return s.probed.Sources()
	}
	if s.same != nil {
		read = append(read, s.same)
	}
	return read
}

// otherPlaces lists where else to look for a file that has left its place. An added one may have become a sidecar.
// And its path may have changed as the master's has, as when a folder above both is renamed.
func (s search) otherPlaces(file knownFile) (places []string) {
	if file.isAdded && s.probed != nil {
		for _, name := range recipe.Sidecars(s.probed.Source.Recipe) {
			places = append(places, source.Beside(s.location, name))
		}
	}
	master := s.base.Plan.Source.Location
	kept := commonEnd(master, s.location)
	rest, isBelow := strings.CutPrefix(file.Location, master[:len(master)-kept])
	if isBelow && s.hasMoved() && media.IsListable(s.location) {
		places = append(places, s.location[:len(s.location)-kept]+rest)
	}
	return places
}

func commonEnd(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

// isGone reports whether the store of a file's first location says that the file is missing, forbidden or another.
// A store that is down says neither. It is not asked again, or a library that has left a dead server would wait for
// that once for each film.
func (r *Import) isGone(ctx context.Context, file *media.Source) bool {
	if _, isSlow := r.slowStores.Load(storeOf(file.Location)); isSlow {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, goneWithin)
	defer cancel()
	err := r.Sources.Glance(ctx, file.Location, file)
	if errors.Is(err, context.DeadlineExceeded) {
		r.slowStores.Store(storeOf(file.Location), true)
	}
	return isAny(err, encode.ErrSource, source.ErrChanged) && !errors.Is(err, source.ErrOutside)
}

// storeOf is a location's server, its bucket, or its first two folders.
func storeOf(location string) string {
	const names = 3 // the first of a path, and the second of a URL, is empty
	parts := strings.SplitN(source.Redact(location), "/", names+1)
	return strings.Join(parts[:min(len(parts), names)], "/")
}

// checkSidecars fails with encode.ErrSource if a location of a master lacks a revision's files of subtitles.
func (r *Import) checkSidecars(ctx context.Context, revision *media.Title, at *media.Source) error {
	for n, file := range revision.Plan.Sources() { // sidecars that came later list the master again, with their own recipe
		if !file.SameContent(revision.Plan.Source) {
			continue
		}
		err := r.Sources.CheckSidecars(ctx, &media.Title{ID: revision.ID, Plan: revision.Plan.OfFile(uint8(n)).Relocated(at)}, nil)
		if err != nil {
			return err
		}
	}
	return nil
}

// follow notes where the files of a row's own title are now. It refuses a place that lacks some, since the operator
// may be about to erase the old one, unless a new revision is to do without them.
func (r *Import) follow(ctx context.Context, f *finding, base *media.Title, living []*media.Title) (lack error) {
	if f.seen == nil {
		return nil
	}
	f.sightings, lack = search{r, base, f.location, f.same, f.plan}.run(ctx, living)
	if r.Replace && isAny(lack, encode.ErrSource, source.ErrChanged) {
		return nil
	}
	return lack
}

// working gives the first of a file's locations that seems to have it, or else its first. If the file is a
// revision's master, the location must have all that lay beside it.
func (r *Import) working(ctx context.Context, file media.Source, masterOf *media.Title) media.Source {
	all := file.Locations()
	for i := 0; len(all) > 1 && i < len(all); i++ {
		err := r.Sources.Glance(ctx, all[i].Location, &all[i])
		if err == nil && masterOf != nil {
			_, err = search{r, masterOf, all[i].Location, &all[i], nil}.run(ctx, nil)
		}
		if err == nil {
			return all[i]
		}
	}
	return all[0]
}
