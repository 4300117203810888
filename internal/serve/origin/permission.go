package origin

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// A request may wait for many seconds, and a cache may then keep its reply for a year. Meanwhile an operator may
// have revoked a key or taken the title down, and purged that cache. So one function decides what a URL allows,
// and it runs again after every wait.

// permission is what a URL allows at one moment.
type permission struct {
	file  hls.File
	terms signing.Terms
	title *media.Title
	keys  *drm.Set  // nil unless the title is protected
	until time.Time // when the URL stops working; zero if it never does

	titleEnds media.Date
}

// permit judges the request's URL by this node's ledger. It waits for a read lease until the given time.
func (x *exchange) permit(leaseBy time.Time) (p permission, err error) {
	if err := x.cfg.AwaitReadLease(x.r.Context(), leaseBy); err != nil {
		return p, err
	}
	x.judgeAccess()
	if x.denied != nil {
		return p, x.denied
	}
	if err := x.lendToCache(); err != nil {
		return p, err
	}
	p, err = x.readURL()
	if err != nil {
		return p, err
	}
	p.title, err = x.findTitle(p.file, p.terms.Preview)
	if err != nil {
		return p, err
	}
	p.titleEnds = p.title.Until
	expires := p.title.Until.Time()
	endsSooner := p.until.IsZero() || expires.Before(p.until)
	if p.title.Until != 0 && endsSooner {
		p.until = expires
	}
	p.keys, err = x.keysIn(p.title, p.file)
	return p, err
}

// permitOnArrival refuses a key or a title as unknown only after a barrier, since the ledger may be behind.
func (x *exchange) permitOnArrival() (err error) {
	deadline := x.arrived.Add(demand.RefuseAfter)
	x.permission, err = x.permit(deadline)
	if !isMiss(err) {
		return err
	}
	ctx, cancel := context.WithDeadline(x.r.Context(), deadline)
	defer cancel()
	current := x.cfg.Consensus.Barrier(ctx) == nil
	x.permission, err = x.permit(deadline)
	if isMiss(err) && !current {
		return errNoMajority
	}
	return err
}

func isMiss(err error) bool {
	return errors.Is(err, errNoTitle) || errors.Is(err, signing.ErrUnknownKey)
}

// lastLook is how long a request that has waited once may wait for its node to catch up.
const lastLook = 500 * time.Millisecond

// permitAgain follows a wait. The request keeps the revision that it has waited for. If the node has lost its
// read lease, it waits for lastLook. With due set, it waits until the request's own deadline instead.
func (x *exchange) permitAgain(due bool) error {
	leaseBy := time.Now().Add(lastLook)
	if due {
		leaseBy = x.arrived.Add(demand.RefuseAfter)
	}
	now, err := x.permit(leaseBy)
	if err != nil {
		return err
	}
	x.until, x.titleEnds = now.until, now.titleEnds
	if x.file.IsEntrance() { // any other path names its keys
		x.keys = now.keys
	}
	return nil
}

// readURL gives the file that the request names, and what its signature allows if it has one.
func (x *exchange) readURL() (permission, error) {
	path := x.r.URL.Path
	if !strings.HasPrefix(path, signing.Root) {
		file, ok := hls.ParsePath(path)
		if !ok {
			return permission{}, errNoPath
		}
		return permission{file: file}, nil
	}
	ring, err := x.cfg.Keys()
	if err != nil {
		return permission{}, err
	}
	file, until, err := ring.Check(path, time.Now())
	if errors.Is(err, signing.ErrInvalid) { // a signature covers a whole folder, so it may be sound and the file unknown
		_, _, err = ring.Check(hls.MasterBeside(path), time.Now())
		return permission{}, cmp.Or[error](err, errNoPath)
	}
	return permission{file: file, until: until, terms: signing.TermsOf(path)}, err
}

// findTitle gives the revision or the track that has a file, if it plays now. No preview opens what is withdrawn or expired.
func (x *exchange) findTitle(file hls.File, preview bool) (*media.Title, error) {
	title, found, err := x.titleOf(file, preview)
	if !found {
		if x.cfg.OnUnknown != nil {
			x.cfg.OnUnknown(file.Key.Title)
		}
		return nil, cmp.Or[error](err, errNoTitle)
	}
	plays := title.Plays(time.Now()) && !title.Staged
	if preview {
		plays = title.Warmable(time.Now())
	}
	if !plays {
		return nil, errNoTitle
	}
	if x.cfg.AwaitsRecords != nil && x.cfg.AwaitsRecords(title.ID) {
		return nil, ErrAwaitsRestore
	}
	return title, nil
}

// titleOf gives a viewer who opens a title by the catalogue's id the live revision, and a preview the newest.
// Every other path names its own.
func (o *Origin) titleOf(file hls.File, preview bool) (*media.Title, bool, error) {
	id := file.Key.Title
	if !file.IsEntrance() || id != id.Base() {
		return o.cfg.Ledger.Title(id)
	}
	if preview {
		return o.cfg.Ledger.Newest(id)
	}
	return o.cfg.Ledger.Live(id)
}
