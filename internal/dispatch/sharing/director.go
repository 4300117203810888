// Package sharing decides how a cluster is divided into shares, and links each deputy to the coordinator.
//
// The coordinator's Director hears only each share's Load: it knows of no viewer, job or guest. From those it writes
// the next table of shares. It replaces deputies that fail (this file), adds and drops shares (count.go), and moves
// titles and workers between them (balance.go). A deputy's Link holds what the coordinator last told it (link.go).
//
// Both are pure state machines, so the simulations run them.
package sharing

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

const (
	// ReviewEvery is how often the coordinator calls Review.
	ReviewEvery = 50 * time.Millisecond
	// silentFor this long, a deputy is replaced. Its viewers' starts still have the time for an encode.
	silentFor = 6 * wire.LoadEvery
	// mostPatience is what silentFor can grow to while deputies are late, and forgiveAfter is when it is back.
	mostPatience = 4 * silentFor
	forgiveAfter = time.Minute
	// unheardFor this long after an election, it is too. It may have failed along with the last coordinator.
	unheardFor = 3 * wire.LoadEvery
	// longPause is a gap between reviews in which the coordinator stood still, or waited for the log.
	longPause = 2 * wire.LoadEvery
	// shunnedFor is how long a member that lost a share is the last choice for one.
	shunnedFor = 30 * time.Second
)

// Candidate is a member, as a possible deputy.
type Candidate struct {
	member.Member
	Boot member.Boot
	// Fit says that it may be given a share, and Troubled that it should give its share up.
	Fit, Troubled bool
}

// Director keeps the shares of one epoch.
type Director struct {
	self   member.ID
	epoch  member.Epoch
	policy Policy

	table    *share.Table // as last committed
	deputies [share.Max]deputy
	shunned  map[member.ID]time.Time
	serial   uint64
	patience time.Duration // with a deputy's silence
	wronged  time.Time     // when a deputy was last late, and not dead

	reviewed    time.Time
	settling    time.Time // since when the last table has been taking effect
	titlesMoved time.Time // zero if none has under this coordinator
	workerMoved time.Time // when one was last on its way to another share
	roomySince  time.Time // zero unless one share fewer would do
	retiring    bool      // the last share is being emptied
}

// deputy is what the coordinator has heard of a share.
type deputy struct {
	authority  share.Authority // under which it is expected
	due        time.Time       // when it has been silent for too long
	caughtUp   time.Time       // when its ledger last was, or when it was appointed
	load       wire.Load       // the last that could be believed, perhaps of an earlier deputy
	silenced   share.Lease     // that of the deputy before, if it was ended for its silence, and since when
	silencedAt time.Time
	behind     bool
	current    bool // the load is this deputy's
}

// New returns the director of an epoch that has just begun. The table is the ledger's.
func New(now time.Time, self member.ID, epoch member.Epoch, policy Policy, table *share.Table) *Director {
	d := &Director{self: self, epoch: epoch, policy: policy, table: table, shunned: map[member.ID]time.Time{}, reviewed: now}
	d.settling, d.patience = now, silentFor
	for n := range share.Number(share.Max) {
		s := table.Holder(n, self, epoch)
		d.deputies[n] = deputy{authority: share.Authority{Share: n, Lease: s.Lease}, due: now.Add(unheardFor), caughtUp: now}
	}
	if !table.Divided() {
		d.deputies[0].authority.Epoch = epoch
	}
	return d
}

// Hear takes a deputy's load, and reports whether its authority stands.
func (d *Director) Hear(now time.Time, load *wire.Load) (stands bool) {
	a := load.Authority
	if a.Share >= share.Max {
		return false
	}
	h := &d.deputies[a.Share]
	d.learnPatience(now, h, a.Lease)
	if a.Lease != h.authority.Lease {
		return false
	}
	// One that has yet to see its renewal lives. But if it goes on so, its ledger is stuck, and all its orders are rejected.
	stands = a == h.authority
	if stands {
		h.due = now.Add(d.patience)
	} else if renewalDue := d.settling.Add(d.patience); h.due.Before(renewalDue) {
		h.due = renewalDue
	}
	h.behind = load.Behind
	if !h.behind {
		h.caughtUp = now
	}
	if load.Moving {
		d.workerMoved = now
	}
	if load.Informed {
		h.load, h.current = *load, true
	}
	return stands
}

// learnPatience doubles the patience when a deputy that was replaced for its silence speaks soon after. The machines are
// then probably short of CPU, and each replacement would add to their work and bring on the next.
func (d *Director) learnPatience(now time.Time, h *deputy, speaker share.Lease) {
	silence := d.patience - h.due.Sub(now)
	switch {
	case speaker == h.silenced && now.Sub(h.silencedAt) < mostPatience:
		h.silenced, d.patience, d.wronged = 0, min(2*d.patience, mostPatience), now
	case speaker == h.authority.Lease && silence > silentFor:
		d.wronged = now
	case now.Sub(d.wronged) >= forgiveAfter:
		d.patience = silentFor
	}
}

// Brief answers a load that stands. quorumAge is the time since a majority last followed this coordinator.
func (d *Director) Brief(load *wire.Load, census wire.Census, quorumAge time.Duration) *wire.Briefing {
	d.serial++
	b := &wire.Briefing{Authority: load.Authority, Coordinator: d.self, Followed: load.Sent - min(quorumAge, load.Sent), Census: census, Serial: d.serial}
	b.Answers = load.Sent
	b.Fleet, b.Leases = d.Sums()
	for n := range d.table.Leased() { // sums that lacked a share would make an autoscaler remove workers
		b.Census.Complete = b.Census.Complete && d.deputies[n].load.Informed
	}
	return b
}

// Sums adds up the shares.
func (d *Director) Sums() (all wire.Fleet, leases int) {
	for _, s := range d.Shares() {
		all, leases = all.Plus(s.Fleet), leases+s.Leases
	}
	return all, leases
}

// Shares describes each share by its last load.
func (d *Director) Shares() (all []wire.ShareState) {
	if !d.table.Divided() {
		load := &d.deputies[0].load
		return []wire.ShareState{{Deputy: d.self, Titles: 1, Fleet: load.Fleet, Leases: load.Leases, Busy: load.Busy}}
	}
	titles := tally(d.table.Titles[:])
	for n, s := range d.table.Leased() {
		load := &d.deputies[n].load
		all = append(all, wire.ShareState{
			Number: n, Deputy: s.Deputy, Titles: float64(titles[n]) / share.TitleSlices, Fleet: load.Fleet, Leases: load.Leases, Busy: load.Busy,
		})
	}
	return all
}

// Follow takes the ledger's table, after an attempt to write one.
func (d *Director) Follow(now time.Time, table *share.Table) {
	if table == d.table || table == nil || table.Epoch != d.epoch {
		return
	}
	d.excuse(now)
	if d.table == nil || d.table.Titles != table.Titles || d.table.Count() != table.Count() {
		d.titlesMoved = now
	}
	d.table, d.settling = table, now
	for n, s := range table.Shares {
		h := &d.deputies[n]
		switch {
		case s.Deputy == member.None:
			*h = deputy{}
		case s.Lease != h.authority.Lease:
			h.due, h.current, h.caughtUp, h.behind = now.Add(d.patience), false, now, false
		}
		h.authority = share.Authority{Epoch: d.epoch, Share: share.Number(n), Lease: s.Lease}
	}
}

// excuse keeps a coordinator that was not listening from taking every deputy for dead.
func (d *Director) excuse(now time.Time) {
	if gap := now.Sub(d.reviewed); gap > longPause {
		for n := range d.deputies {
			h := &d.deputies[n]
			h.due = h.due.Add(min(gap, now.Add(d.patience).Sub(h.due)))
		}
	}
	d.reviewed = now
}

// Review gives the table that should follow the present one, or nil. The caller tries to commit it, and calls Follow
// before it reviews again.
func (d *Director) Review(now time.Time, members []Candidate) *share.Table {
	d.excuse(now)
	present := d.present(members)
	p := &plan{Director: d, now: now, members: members, Table: present}
	p.Epoch = d.epoch
	p.replaceFailed()
	if p.Table == present && p.isSettled() {
		p.resize()
		p.balance()
	}
	p.leaveOneShareToCoordinator()
	if p.Table == present {
		return nil
	}
	p.Version++
	return &p.Table
}

// present is the table, with a row for a coordinator that holds the only share without one.
func (d *Director) present(members []Candidate) (t share.Table) {
	if d.table != nil {
		t = *d.table
	}
	if first := share.FirstLease(d.epoch); t.Newest.Before(first) {
		t.Newest = first
	}
	if !t.Divided() && t.Epoch < d.epoch {
		self, _ := find(members, d.self)
		t.Epoch, t.Shares[0] = d.epoch, share.Share{Deputy: d.self, Boot: self.Boot, Lease: t.Newest}
	}
	return t
}

// plan is the next table, while it is being worked out.
type plan struct {
	*Director
	share.Table
	now     time.Time
	members []Candidate
}

func find(members []Candidate, id member.ID) (Candidate, bool) {
	at := slices.IndexFunc(members, func(c Candidate) bool { return c.ID == id })
	if at < 0 {
		return Candidate{}, false
	}
	return members[at], true
}

// replaceFailed finds another deputy for each share that needs one. If there is none, the share is divided among the rest.
func (p *plan) replaceFailed() {
	if !p.Divided() {
		return
	}
	for n, s := range p.Leased() {
		holder, isMember := find(p.members, s.Deputy)
		failed := !isMember || holder.Boot != s.Boot || !p.now.Before(p.deputies[n].due)
		staysBehind := p.deputies[n].behind && p.now.Sub(p.deputies[n].caughtUp) >= p.patience
		if !failed && !holder.Troubled && !staysBehind {
			continue
		}
		p.shunned[s.Deputy] = p.now
		if h := &p.deputies[n]; !p.now.Before(h.due) {
			h.silenced, h.silencedAt = s.Lease, p.now
		}
		switch next, found := p.successor(n, failed); {
		case found:
			p.appoint(n, next)
		case failed && p.Divided():
			p.vacate(n)
		}
	}
}

// successor is the member that should take a share over. One that has just lost a share is likely to lose this one too,
// and each change has the share's workers and origins restate. So it is the last choice, and only for a deputy that has failed.
func (p *plan) successor(n share.Number, failed bool) (next Candidate, found bool) {
	next, found = p.freeMember()
	if found && !p.isShunned(next.ID) {
		return next, true
	}
	if self, can := p.standIn(n, failed); can {
		return self, true
	}
	return next, found && failed
}

// standIn is the coordinator, if it can take a share that no free member does. It replaces its own queue if that has failed.
func (p *plan) standIn(n share.Number, failed bool) (self Candidate, can bool) {
	self, can = find(p.members, p.self)
	own, hasShare := p.OfDeputy(p.self)
	switch {
	case hasShare:
		return self, can && failed && own == n
	case !failed:
		return self, can && !self.Troubled
	}
	return self, can
}

// freeMember is the best of the fit members that have no share, but for the coordinator, whose log is work enough.
// Deputies are spread over zones and hosts, so that one fault takes few.
func (p *plan) freeMember() (best Candidate, found bool) {
	zones, hosts := map[string]int{}, map[string]int{}
	var free []Candidate
	for _, c := range p.members {
		if _, hasShare := p.OfDeputy(c.ID); hasShare || c.ID == p.self {
			zones[c.Zone]++
			hosts[c.Host]++
		} else if c.Fit {
			free = append(free, c)
		}
	}
	drawbacks := func(c Candidate) []int {
		shunned := 0
		if p.isShunned(c.ID) {
			shunned = 1
		}
		return []int{shunned, zones[c.Zone], hosts[c.Host]}
	}
	if len(free) == 0 {
		return best, false
	}
	return slices.MinFunc(free, func(a, b Candidate) int { return slices.Compare(drawbacks(a), drawbacks(b)) }), true
}

func (p *plan) isShunned(id member.ID) bool { return p.now.Sub(p.shunned[id]) < shunnedFor }

// appoint ends a share's lease, and gives the next.
func (p *plan) appoint(n share.Number, c Candidate) {
	had := p.deputies[n].load.Fleet
	p.Newest = p.Newest.Next()
	p.Table.Shares[n] = share.Share{Deputy: c.ID, Boot: c.Boot, Lease: p.Newest, Guests: had.Workers, SlotsWanted: had.SlotsWanted}
}

// vacate deals a share's titles and workers out to the others.
func (p *plan) vacate(n share.Number) {
	p.Table.Shares[n], p.retiring = share.Share{}, false
	heirs := p.numbers()
	for _, all := range [][]share.Number{p.Titles[:], p.Workers[:]} {
		dealt := 0
		for i := range all {
			if all[i] == n {
				all[i] = heirs[dealt%len(heirs)]
				dealt++
			}
		}
	}
}

func (p *plan) numbers() (leased []share.Number) {
	for n := range p.Leased() {
		leased = append(leased, n)
	}
	return leased
}

// leaveOneShareToCoordinator makes a cluster that is no longer divided like one that never was.
func (p *plan) leaveOneShareToCoordinator() {
	if p.Divided() || p.Table.Shares[0].Deputy == p.self {
		return
	}
	self, _ := find(p.members, p.self)
	p.Table = share.Table{Epoch: p.Epoch, Version: p.Version, Newest: p.Newest}
	p.appoint(0, self)
}

// tally counts the slices of each share.
func tally(slices []share.Number) (counts [share.Max]int) {
	for _, n := range slices {
		counts[n]++
	}
	return counts
}
