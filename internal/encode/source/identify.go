package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// An import reads a file through while the node's allowance lasts, and otherwise leaves that to Renew.
// So a few titles are settled when their import returns, and a whole library does not wait for hours
// of reading.
const (
	allowanceBurst = 8 << 30
	allowanceRate  = 64 << 20 // bytes a second

	importAhead = 8 // blocks

	// restlessFor is how long a file is not read through again, if the last reading left its record as it was.
	restlessFor = time.Hour
)

// Examine opens the file at an absolute path or a URL for an import.
func (l *Library) Examine(ctx context.Context, location string) (*Source, error) {
	f, err := l.find(ctx, location)
	switch {
	case err != nil:
	case !f.steady:
		err = errUnsteady
	default:
		err = f.digestAll(ctx, nil, unpaced)
	}
	if errors.Is(err, errUnsteady) && IsURL(location) {
		err = f.digestTwice(ctx)
	}
	if err != nil {
		return nil, err
	}
	k, err := l.newKnown(f.record(nil))
	if err != nil {
		return nil, err
	}
	l.shelve(f)
	k.adoptAll(f.sums)
	s := l.newSource(ctx, k, newCache(privateBlocks))
	if IsURL(location) {
		s.cache, s.ahead = newCache(4*importAhead), importAhead
	}
	return s, nil
}

// Recognition is what to record of a file that was not found to differ from a title's.
type Recognition struct {
	Record media.Source `cbor:"1,keyasint"`
	// Unknown says that it was not found to be the same either. The record then keeps what it knew
	// of the content, and every later read is held to that.
	Unknown bool `cbor:"2,keyasint,omitempty"`
}

// Recognize compares the file at location with a title's, and fails with ErrChanged for other content.
// If only the whole file can tell, it reads that through if it is thorough or the allowance lasts.
func (l *Library) Recognize(ctx context.Context, old *media.Source, location string, thorough bool) (Recognition, error) {
	k, err := l.newKnown(*old)
	if err != nil {
		return Recognition{}, err
	}
	f, err := l.find(ctx, location)
	if err == nil {
		err = k.sameSamples(f.fingerprint)
	}
	if err != nil {
		return Recognition{}, err
	}
	samePlace := unsigned(location) == unsigned(old.Location)
	// Whoever chose the place may still change what is there. So its prefixes stay, unless the admin
	// replaces a title that they cut off from its files.
	if samePlace && f.within == nil && (!thorough || !l.cutOff(ctx, location, old)) {
		f.within = old.Within
	}
	moved := *old
	moved.Location, moved.Within = location, f.within
	untouched := samePlace && f.marked() && k.recorded(f.version)
	switch {
	case untouched && (k.digest == nil || !thorough || !l.borrow(f.size)):
		moved.Version = f.record(nil).Version
		return Recognition{moved, thorough && k.successor != ""}, nil
	case k.digest != nil && (thorough || l.borrow(f.size)):
		err := f.digestAll(ctx, k.digest, unpaced)
		if errors.Is(err, ErrChanged) && f.stamp == k.stamp {
			l.belied.Add(location, time.Now())
		}
		if l.shelve(f); untouched {
			f.successor = k.successor
		}
		return Recognition{f.record(old.Recipe), f.successor != ""}, err
	case !samePlace:
		moved = Unproved(moved)
	}
	if k.digest != nil {
		moved.Mark = 0 // which has Renew read it through
	}
	return Recognition{moved, true}, nil
}

// Unproved gives a record that vouches for no version of its file.
func Unproved(record media.Source) media.Source {
	record.Version, record.Mark = "", noVersion
	return record
}

// cutOff reports whether a link or a redirect leads out of a record's prefixes, on the way to its file or to
// one of its title's sidecars. No other fault says so.
func (l *Library) cutOff(ctx context.Context, location string, old *media.Source) bool {
	if len(old.Within) == 0 {
		return false
	}
	files := []string{location}
	for _, name := range recipe.Sidecars(old.Recipe) {
		files = append(files, siblingOf(location, name))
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

// borrow spends the allowance on a file of any size, unless it is used up.
func (l *Library) borrow(size int64) bool {
	return l.allowance.Tokens() > 0 && l.allowance.ReserveN(time.Now(), int(blocksIn(min(size, allowanceBurst)))).OK()
}

// ErrUnproven says that a file is like the imported one as far as its fingerprint goes, but was
// touched before it had a digest.
var ErrUnproven = errors.New("the file was touched before wick had read all of it")

// Renew gives a source a digest of its present version, and calls pace before each mebibyte. The result
// equals old if that is up to date.
func (l *Library) Renew(ctx context.Context, old *media.Source, pace func(context.Context) error) (media.Source, error) {
	f, k, err := l.findAgain(ctx, old)
	if err != nil {
		return media.Source{}, err
	}
	k.mu.Lock()
	refuted, restless := k.refuted, k.restless
	k.mu.Unlock()
	switch {
	case k.digest == nil && !k.recorded(f.version):
		return media.Source{}, ErrUnproven
	case k.digest == nil && !f.steady:
		return media.Source{}, errUnsteady
	case k.digest == nil:
		f.successor = k.successor
	case (k.recorded(f.version) || !f.marked() || time.Since(restless) < restlessFor) && !l.lacksSums(ctx, k):
		return *old, nil
	case refuted != nil && f.marked() && refuted.covers(f.version) && time.Since(refuted.at) < restlessFor:
		return media.Source{}, refuted.cause
	case k.recorded(f.version):
		f.successor = k.successor
	}
	err = f.digestAll(ctx, k.digest, pace)
	if l.shelve(f); k.digest == nil {
		return f.record(old.Recipe), err
	}
	k.adoptAll(f.sums)
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case errors.Is(err, ErrChanged):
		k.refuted = &refutation{f.version, err, time.Now()}
	case err == nil && !f.marked():
		k.restless = time.Now()
		return *old, nil
	}
	return f.record(old.Recipe), err
}

// Restamp describes a source that has no digest as it is now. If that is another version than the
// record's, the fingerprint is new. Nothing then shows that it has not been edited between the
// fingerprint's samples: that is for the caller to prove.
func (l *Library) Restamp(ctx context.Context, old *media.Source) (media.Source, error) {
	f, k, err := l.findAgain(ctx, old)
	switch {
	case err != nil:
		return media.Source{}, err
	case !f.steady || f.version.young > 0:
		return media.Source{}, errUnsteady
	case k.recorded(f.version):
		f.successor = k.successor
	default:
		f.successor = fmt.Sprintf(" as successor %x", hashOf(f.version.mark+old.Location+old.Fingerprint))
	}
	return f.record(old.Recipe), nil
}

// findAgain finds the file that a title's reads would, if its size and samples are the record's.
func (l *Library) findAgain(ctx context.Context, old *media.Source) (*found, *known, error) {
	k, err := l.recall(old)
	if err != nil {
		return nil, nil, err
	}
	f, err := findIn(ctx, proven{k.store}, old.Location, old.Within)
	if err != nil {
		return nil, nil, err
	}
	return f, k, k.sameSamples(f.fingerprint)
}
