package directory

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/room"
)

const (
	// electionTime is how long a member may know of no coordinator before the worker turns to another.
	// It is also what a poll may take beyond its hold.
	electionTime = 2 * time.Second
	// lostAfter so long without word of a coordinator, a worker asks for a new certificate. That also tells it
	// whether its token was revoked, which otherwise shows only as connections that close.
	lostAfter  = 3 * time.Second
	renewEvery = time.Hour
	retryAfter = 250 * time.Millisecond
	// estrangedAfter is how long a worker looks for a member that can tell it of a new authority, once most run under one.
	estrangedAfter = 15 * time.Second
)

// ErrStartOver means that the cluster's epochs no longer follow those that the worker has seen, as after a
// recovery, or that it has none of the members that the worker knows. It must join again as a new worker.
var ErrStartOver = errors.New("the cluster has gone on from another state")

// FollowConfig wires a Follower.
type FollowConfig struct {
	Net       *peer.Network
	Applicant Applicant
	Signer    member.ID // of the worker's present certificate
	// Locate finds a member by the URL that the worker joined by, in case all that it knows have been replaced.
	Locate func(context.Context) (member.Member, error)
	// Successions asks a member for the rotations of the secret. Its answer needs no trust. The list may
	// grow if the cluster has yet to be recovered or restored, and the worker then keeps trying.
	Successions func(context.Context, member.Member) (all []peer.Succession, mayGrow bool)
	Log         *slog.Logger
}

// Follower keeps a worker's directory and certificate current.
type Follower struct {
	FollowConfig
	directory atomic.Pointer[Directory]
	untrusted map[member.ID]time.Time // since when members have shown an unknown authority; keepCertified's own

	mu    sync.Mutex
	feeds [2]feed
}

// A feed is one of the members that a worker polls.
type feed struct {
	member    member.Member
	authority peer.Authority // that it runs under
	current   bool           // its last answer named the newest coordinator
}

// Follow returns a Follower that begins with the directory of the worker's enrolment.
func Follow(c FollowConfig, first *Directory) *Follower {
	f := &Follower{FollowConfig: c, untrusted: map[member.ID]time.Time{}}
	f.adopt(first)
	return f
}

// adopt makes a directory the worker's. It came from a member that the worker trusts, so the worker now trusts whom that
// member does. That carries it through a change of the cluster's authority, and ends its trust in the old one afterwards.
func (f *Follower) adopt(d *Directory) {
	f.Net.SetMembers(d.Members)
	f.Net.SetTrust(peer.Trust{Authorities: d.Authorities})
	f.directory.Store(d)
}

func (f *Follower) adoptAuthorities(trusted []peer.Authority) {
	f.mu.Lock()
	defer f.mu.Unlock()
	d := *f.directory.Load()
	d.Authorities = trusted
	f.adopt(&d)
}

// Authorities are those that the worker trusts now, oldest first.
func (f *Follower) Authorities() []peer.Authority {
	if trusted := f.directory.Load().Authorities; len(trusted) > 0 {
		return trusted
	}
	return f.Applicant.Authorities
}

// Leader is the newest coordinator that the worker has heard of.
func (f *Follower) Leader() (member.ID, member.Epoch) {
	d := f.directory.Load()
	return d.Coordinator, d.Epoch
}

// Shares is the newest table that the worker has heard of.
func (f *Follower) Shares() *share.Table { return f.directory.Load().Shares }

// Up reports whether a member and its disk both seem to answer.
func (f *Follower) Up(id member.ID) bool {
	d := f.directory.Load()
	return d.Up.Has(id) && !d.Room.Stalled.Has(id)
}

// Draining reports whether an operator has asked for a member to be emptied.
func (f *Follower) Draining(id member.ID) bool { return f.directory.Load().Draining.Has(id) }

// Room says which members take which copies.
func (f *Follower) Room() room.Outlook { return f.directory.Load().Room }

// Builds lists the encoders that the most popular titles need.
func (f *Follower) Builds() []string { return f.directory.Load().Builds }

// InTouch reports whether some member's last answer named a coordinator.
func (f *Follower) InTouch() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.feeds[0].current || f.feeds[1].current
}

// Run follows the cluster, and calls elected for each new coordinator or table of shares. It returns nil when ctx ends,
// or fails with ErrRefused, ErrUntrusted or ErrStartOver. It outwaits any outage.
func (f *Follower) Run(ctx context.Context, elected func()) error {
	var polling sync.WaitGroup
	defer polling.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for n := range f.feeds {
		polling.Go(func() {
			for more := true; more; more = sleep.For(ctx, retryAfter+rand.N(retryAfter)) {
				f.poll(ctx, n, elected)
			}
		})
	}
	return f.keepCertified(ctx)
}

// poll has a feed follow one member, for as long as that answers and knows the coordinator.
func (f *Follower) poll(ctx context.Context, n int, elected func()) {
	id := f.choose(n)
	defer f.hear(n, &Directory{})
	var known edition
	patience := lostAfter
	for {
		var u update
		call, cancel := context.WithTimeout(ctx, patience)
		err := f.Net.Call(call, id, pollPath, known, &u)
		cancel()
		if err != nil {
			return
		}
		known = u.Edition
		if u.Directory == nil {
			continue
		}
		_, epoch := f.Leader()
		current, news := f.hear(n, u.Directory)
		if news && u.Directory.Epoch > epoch {
			f.Log.Info("following a new coordinator", "coordinator", u.Directory.Coordinator, "epoch", u.Directory.Epoch)
		}
		if news {
			elected()
		}
		patience = electionTime
		if current {
			patience += holdFor
		}
	}
}

// choose picks a feed's member at random. It prefers one that is up, and would not fail along with the other feed's.
func (f *Follower) choose(n int) member.ID {
	f.mu.Lock()
	defer f.mu.Unlock()
	d, other := f.directory.Load(), f.feeds[1-n]
	candidates := d.Members
	avoid := func(worse func(member.Member) bool) {
		if rest := slices.DeleteFunc(slices.Clone(candidates), worse); len(rest) > 0 {
			candidates = rest
		}
	}
	avoid(func(m member.Member) bool { return m.ID == other.member.ID })
	if other.current { // or else the directory may be out of date
		avoid(func(m member.Member) bool { return !d.Up.Has(m.ID) })
	}
	avoid(func(m member.Member) bool { return m.Host == other.member.Host })
	f.feeds[n].member = candidates[rand.N(len(candidates))]
	return f.feeds[n].member.ID
}

// hear takes a feed's directory, unless it is behind the worker's.
func (f *Follower) hear(n int, d *Directory) (current, news bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.directory.Load()
	f.feeds[n].current = d.follows(old)
	f.feeds[n].authority = d.Authority
	if !f.feeds[n].current {
		return false, false
	}
	if !d.Shares.Follows(old.Shares) { // one member's ledger may lag behind the other's
		d.Shares = old.Shares
	}
	f.adopt(d)
	return true, d.Epoch > old.Epoch || d.Shares != old.Shares
}

func (f *Follower) keepCertified(ctx context.Context) error {
	renewed, inTouch := time.Now(), time.Now()
	complain := rate.Sometimes{Interval: time.Minute}
	for sleep.For(ctx, 2*retryAfter) {
		if f.InTouch() {
			inTouch = time.Now()
			clear(f.untrusted)
		}
		var err error
		rotated, hasRotated := f.memberOfNewerAuthority()
		switch {
		case time.Since(inTouch) >= lostAfter:
			err = f.renewAnywhere(ctx)
		case hasRotated:
			err = f.renew(ctx, rotated)
		case time.Since(renewed) >= renewEvery, f.signerMayGo():
			err = f.renewAtSoundMember(ctx)
		default:
			continue
		}
		switch {
		case err == nil:
			renewed, inTouch = time.Now(), time.Now()
		case errors.Is(err, ErrRefused), errors.Is(err, ErrStartOver):
			return err
		case errors.Is(err, ErrUntrusted) && f.missedARotation():
			return err
		case ctx.Err() == nil:
			complain.Do(func() { f.Log.Warn("can't reach the cluster, and will keep trying", "error", err) })
		}
	}
	return nil
}

// missedARotation reports whether the cluster has moved to another authority while the worker was away.
// Nothing that it trusts has vouched for that one, as after a lost cluster file, so only a new token lets it in again.
func (f *Follower) missedARotation() bool {
	estranged := 0
	for _, since := range f.untrusted {
		if time.Since(since) >= estrangedAfter {
			estranged++
		}
	}
	return estranged > len(f.directory.Load().Members)/2
}

// memberOfNewerAuthority finds a member that can replace a certificate whose authority is about to end.
func (f *Follower) memberOfNewerAuthority() (_ member.Member, found bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	trusted := f.Authorities()
	newest := trusted[len(trusted)-1]
	// A member on an old file lists only its own authority, which must not draw the worker back.
	isOutgoing := slices.Contains(trusted[:len(trusted)-1], f.Net.Authority())
	for _, feed := range f.feeds {
		if feed.current && feed.authority == newest && isOutgoing {
			return feed.member, true
		}
	}
	return member.Member{}, false
}

// signerMayGo reports whether the certificate had better be replaced, since it ends with its signer's removal.
// Thousands of workers may have one signer, and its loss may cause an election. So they then take their time.
func (f *Follower) signerMayGo() bool {
	const oneIn = 20
	if !f.Up(f.Signer) {
		return rand.N(oneIn) == 0
	}
	return f.Draining(f.Signer)
}

func (f *Follower) renewAtSoundMember(ctx context.Context) error {
	members := f.directory.Load().Members
	for _, n := range rand.Perm(len(members)) {
		if f.Up(members[n].ID) && !f.Draining(members[n].ID) {
			return f.renew(ctx, members[n])
		}
	}
	return errors.New("every member is down or draining")
}

// AnyMember picks a member at random, since the directory may be out of date. The worker's URL counts as one more.
func (f *Follower) AnyMember(ctx context.Context) (member.Member, error) {
	members := f.directory.Load().Members
	if n := rand.N(len(members) + 1); n < len(members) {
		return members[n], nil
	}
	return f.Locate(ctx)
}

func (f *Follower) renewAnywhere(ctx context.Context) error {
	at, err := f.AnyMember(ctx)
	if err != nil {
		return err
	}
	return f.renew(ctx, at)
}

func (f *Follower) renew(ctx context.Context, at member.Member) error {
	known := f.directory.Load()
	applicant := f.Applicant
	applicant.Authorities = f.Authorities()
	credential, d, err := applicant.Enrol(ctx, at)
	mayLearnMore := false
	if errors.Is(err, ErrUntrusted) && f.Successions != nil {
		var successions []peer.Succession
		successions, mayLearnMore = f.Successions(ctx, at)
		applicant.Authorities = peer.WithSuccessors(applicant.Authorities, successions)
		credential, d, err = applicant.Enrol(ctx, at)
		if err == nil {
			f.adoptAuthorities(d.Authorities)
		}
	}
	if errors.Is(err, ErrUntrusted) && !mayLearnMore {
		f.untrusted[at.ID] = cmp.Or(f.untrusted[at.ID], time.Now())
	} else {
		delete(f.untrusted, at.ID)
	}
	if err != nil {
		return err
	}
	allReplaced := !slices.ContainsFunc(d.Members, func(m member.Member) bool { return slices.Contains(known.Members, m) })
	epochsDiffer := !d.follows(known) && !f.InTouch()
	if allReplaced || epochsDiffer {
		return ErrStartOver
	}
	f.Signer = at.ID
	return f.Net.Renew(credential)
}
