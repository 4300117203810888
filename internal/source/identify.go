package source

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// Begin opens the file at an absolute path or a URL for an import. What is read of it is hashed on the way.
// Its Record has no digest until Finish has returned.
func (l *Library) Begin(ctx context.Context, location string) (*Source, error) {
	f, err := l.find(ctx, location)
	if err != nil {
		return nil, err
	}
	if !f.steady && !IsURL(location) {
		return nil, errUnsteady
	}
	k, err := l.newKnown(f.record(nil))
	if err != nil {
		return nil, err
	}
	s := l.newSource(ctx, k, newCache(privateBlocks))
	s.pass = l.newPass(s.ctx, f)
	return s, nil
}

// Finish reads what is still unread of a source that Begin opened, and gives its Record a digest.
// No other read may be under way.
func (s *Source) Finish() error {
	if err := s.pass.finish(nil); err != nil {
		return err
	}
	k, err := s.library.newKnown(s.pass.file.record(nil))
	if err != nil {
		return err
	}
	s.library.shelve(s.pass.file)
	s.known = k
	return nil
}

// Examine is Begin and then Finish, for a caller that wants the digest first.
func (l *Library) Examine(ctx context.Context, location string) (*Source, error) {
	s, err := l.Begin(ctx, location)
	if err != nil {
		return nil, err
	}
	if err := s.Finish(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// readWhole gives a file its digest. It fails with ErrChanged if a digest is wanted and the file has another.
func (l *Library) readWhole(ctx context.Context, f *foundFile, wanted digest) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	err := l.newPass(ctx, f).finish(wanted)
	l.shelve(f)
	return err
}

// Glance makes a few small reads of the file at a location. Given a record, it fails with ErrChanged if those
// show that the file is another.
func (l *Library) Glance(ctx context.Context, location string, like *media.Source) error {
	f, err := l.find(ctx, location)
	if err != nil || like == nil {
		return err
	}
	recorded, err := parseFingerprint(like.Fingerprint)
	if err != nil {
		return err
	}
	return recorded.sameSamples(f.fingerprint)
}

// Identify makes a few small reads of the file at a location, and gives all of its id but the digest.
func (l *Library) Identify(ctx context.Context, location string) (media.FileID, error) {
	f, err := l.find(ctx, location)
	if err != nil {
		return media.FileID{}, err
	}
	return new(f.record(nil)).FileID(), nil
}

// SizeOf is the length in bytes of a record's file, or 0 if the record is malformed.
func SizeOf(record *media.Source) int64 {
	f, _ := parseFingerprint(record.Fingerprint)
	return f.size
}

// Recognition is what to record of a file that was not found to differ from a title's.
type Recognition struct {
	Record media.Source `cbor:"1,keyasint"`
	// Unknown says that it was not found to be the same either, since an earlier release imported the title
	// without a digest.
	Unknown bool `cbor:"2,keyasint,omitempty"`
}

// Recognize compares the file at location with a title's, and fails with ErrChanged for other content. It reads
// the whole file, unless that lies where it did and its store shows no change. An import that may replace the
// title takes no store's word. The record that it gives has that location alone.
func (l *Library) Recognize(ctx context.Context, old *media.Source, location string, replacing bool) (Recognition, error) {
	old = nearest(old, location)
	k, err := l.newKnown(*old)
	if err != nil {
		return Recognition{}, err
	}
	f, err := l.find(ctx, location)
	if err != nil {
		return Recognition{}, err
	}
	if err := k.sameSamples(f.fingerprint); err != nil {
		return Recognition{}, err
	}
	samePlace := SamePlace(location, old.Location)
	// Whoever chose the place may still change what is there. So its prefixes stay, unless the admin
	// replaces a title that they cut off from its files.
	if samePlace && f.within == nil {
		freed := replacing && l.cutOff(ctx, location, old)
		if !freed {
			f.within = old.Within
		}
	}
	untouched := samePlace && f.marked() && k.recorded(f.version)
	mustRead := replacing || !untouched
	if k.state() != Undigested && mustRead {
		if err := l.readWhole(ctx, f, k.digest); err != nil {
			return Recognition{}, err
		}
		f.adoption = k.adoption
		return Recognition{Record: f.record(old.Recipe), Unknown: replacing && k.state() == Adopted}, nil
	}
	moved := *old
	moved.Location, moved.Within = location, f.within
	if untouched {
		moved.Version = f.record(nil).Version
	} else if !samePlace {
		moved.Version, moved.Mark = "", noVersion
	}
	touchedBefore := replacing && k.adoption != ""
	return Recognition{Record: moved, Unknown: !untouched || touchedBefore}, nil
}

// cutOff reports whether a link or a redirect leads out of a record's prefixes, on the way to its file or to
// one of its title's sidecars. No other fault says so.
func (l *Library) cutOff(ctx context.Context, location string, old *media.Source) bool {
	if len(old.Within) == 0 {
		return false
	}
	files := []string{location}
	for _, name := range recipe.Sidecars(old.Recipe) {
		files = append(files, Beside(location, name))
	}
	return slices.ContainsFunc(files, func(file string) bool {
		at, err := l.storeAt(file, old.Within)
		if err == nil {
			_, err = fetch(ctx, at, 0, 1)
		}
		answer, _ := errors.AsType[refusal](err)
		return errors.Is(err, ErrOutside) || answer.status/100 == 3
	})
}

// Reread reads a title's source whole, and gives its record as the file is now. It fails
// with ErrChanged if the file differs from the old record's digest. If there is none, the caller must check the
// new record against the title's saved segments before it records that.
func (l *Library) Reread(ctx context.Context, old *media.Source) (media.Source, error) {
	now, err := atAnyLocation(old, func(one *media.Source) (media.Source, error) { return l.reread(ctx, one) })
	if err == nil && len(old.Copies) > 0 {
		now = old.With(&now, false)
	}
	return now, err
}

func (l *Library) reread(ctx context.Context, old *media.Source) (media.Source, error) {
	f, k, err := l.findAgain(ctx, old)
	if err != nil {
		return media.Source{}, err
	}
	f.adoption = k.adoption
	if k.state() == Undigested && !k.recorded(f.version) {
		f.adoption = fmt.Sprintf("%x", hashOf(f.version.validator+old.Location+old.Fingerprint))
	}
	if err := l.readWhole(ctx, f, k.digest); err != nil {
		return media.Source{}, err
	}
	return f.record(old.Recipe), nil
}

// Version names the present version of a title's source, after a few small reads at each location. It is empty if
// a store would not show a change, and fails if no location has a file that looks right.
func (l *Library) Version(ctx context.Context, record *media.Source) (name string, failure error) {
	isMarked := true
	for n, one := range record.Locations() {
		f, _, err := l.findAgain(ctx, &one)
		if err != nil {
			failure = Milder(failure, err, n == 0)
			continue
		}
		name, isMarked = name+f.location+" "+f.version.validator+"\n", isMarked && f.marked()
	}
	switch {
	case name == "":
		return "", failure
	case !isMarked:
		return "", nil
	}
	return name, nil
}

// findAgain finds the file that a title's reads would, if its size and samples are the record's.
func (l *Library) findAgain(ctx context.Context, old *media.Source) (*foundFile, *knownSource, error) {
	k, err := l.recall(old)
	if err != nil {
		return nil, nil, err
	}
	f, err := findIn(ctx, proven{k.store, k.size}, old.Location, old.Within)
	if err != nil {
		return nil, nil, err
	}
	return f, k, k.sameSamples(f.fingerprint)
}
