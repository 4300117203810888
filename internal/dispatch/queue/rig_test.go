package queue_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/holders"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/standin"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/room"
)

const epoch, filmBuild = 5, "ffmpeg/1"

var plan = media.StandInPlan(time.Hour, media.StandIn{Burn: 1, BytesScale: 1})

// books is a ledger that knows every title. Those called film have a source, and dubbed has sound.
type books map[media.Key]ledger.Record

// whereabouts is the key of a record whose digest stands for where the film lies.
var whereabouts = media.Key{Title: "where"}

func (b books) Title(id media.TitleID) (*media.Title, bool, error) {
	title := &media.Title{ID: id, Plan: plan}
	if strings.HasPrefix(string(id), "film") {
		title.Plan.StandIn, title.Plan.Source, title.Plan.Build = nil, &media.Source{Location: b[whereabouts].Digest.String()}, filmBuild
	}
	if id == "film-of-a-lost-build" {
		title.Plan.Build = "ffmpeg/0"
	}
	if strings.HasSuffix(string(id), "dubbed") {
		title.Plan.Listed = append(slices.Clone(plan.Tracks()), media.Track{Rendition: media.Audio.Track(0), Price: 50 * time.Millisecond})
	}
	_, deleted := b[media.Key{Title: "deleted " + id}]
	return title, !deleted, nil
}

func (b books) Record(key media.Key) (ledger.Record, bool, error) {
	record, ok := b[key]
	return record, ok && !record.Facts.Pruned, nil
}

func (b books) Saved(first media.Key, count uint32) (saved []bool, _ error) {
	for n := range count {
		_, ok := b[first.At(first.Index+n)]
		saved = append(saved, ok)
	}
	return saved, nil
}

// cost is the stand-in's price list, which for the film is only a guess.
func cost(p encode.Part) encode.Cost {
	c := new(standin.Encoder).Cost(p)
	if p.Plan.Source != nil {
		c.Price, c.Sure, c.Memory = 3*c.Price, 0, 1<<28
	}
	if p.Key.Title == "film-long-gops" && p.Key.Index > 0 {
		c.LeadIn = 4 * c.Price
	}
	if p.Key.Rendition.Kind() != media.Video {
		c.Serial = 1
	}
	return c
}

// rig is a queue with workers that hold what they are granted and never finish by themselves.
type rig struct {
	testing.TB
	moreBuilds []string
	*queue.Queue
	inbox      *inbox.Inbox
	list       *holders.List
	pulse      inbox.Pulse
	now        time.Time
	books      books
	slots      int
	held       []map[media.Key]wire.Held // by node
	guests     []*guest
	silent     member.Set
	wrongBytes member.Set
	fault      string
	disk       room.Disk
	tight      bool
	hung       member.Set    // all their leases are stuck
	stalled    media.TitleID // its leases wait for their source
	cutOff     member.Set    // all their leases wait for their sources
	slowHost   bool          // every save waits for it
	verdicts   []wire.Verdict
	crawling   bool // but still get some CPU time
	holdUps    []wire.HoldUp
	follow     []media.Key
	alarms     int
	grants     []queue.Addressed[wire.Grant]
	widths     []int // of all grants, those of a single part too
	answers    []queue.Addressed[wire.Answer]
	counts     queue.Counts

	handedBack int
	oldRelease bool // the workers take no extensions
	divided    bool // and they know of shares
	extensions []queue.Addressed[wire.Extension]
}

func newRig(t testing.TB, nodes, slots int) *rig {
	r := newTerm(t, nodes, slots)
	r.report()
	return r
}

// newTerm is a rig whose workers have yet to report.
func newTerm(t testing.TB, nodes, slots int) *rig {
	r := &rig{TB: t, now: time.Unix(1000, 0), books: books{}, slots: slots, held: make([]map[media.Key]wire.Held, nodes+1)}
	r.Queue = queue.New(r.now, queue.Config{Self: 1, Epoch: epoch, Policy: queue.DefaultPolicy()})
	r.inbox = inbox.New(r.now, epoch, r.books, cost)
	var members []member.Member
	for id := 1; id <= nodes; id++ {
		r.held[id] = map[media.Key]wire.Held{}
		members = append(members, member.Member{ID: member.ID(id)})
	}
	r.SetMembers(members)
	r.list = holders.New(r.now)
	r.list.SetMembers(members, nil)
	return r
}

// hear passes a message through the inbox to the queue.
func (r *rig) hear(from member.ID, m wire.Uplink) {
	r.list.Hear(r.now, from, &m)
	r.inbox.Put(r.now, from, &m)
	for more := true; more; {
		round := r.inbox.Take(r.now)
		r.Take(r.now, round)
		more = round.More
	}
}

func (r *rig) result(from member.ID, result wire.Result) {
	r.hear(from, wire.Uplink{Results: []wire.Result{result}})
}

func (r *rig) demand(from member.ID, d *wire.Demand) { r.hear(from, wire.Uplink{Demand: d}) }

func (r *rig) prewarm(p media.Priority, keys []media.Key) {
	r.Prewarm(r.now, p, r.inbox.Look(r.now, keys))
}

func (r *rig) report() {
	defer func() { r.SetCensus(r.list.Count(r.now)) }()
	defer r.reportGuests()
	for id := member.ID(1); int(id) < len(r.held); id++ {
		report := wire.Report{Slots: r.slots, Builds: append([]string{media.StandInBuild, filmBuild}, r.moreBuilds...), Fault: r.fault, Tight: r.tight, Holder: wire.Holder{Disk: r.disk}}
		report.TakesExtensions, report.FollowsShares = !r.oldRelease, r.divided
		for _, held := range r.held[id] {
			report.Held = append(report.Held, held)
			if r.slowHost {
				report.AwaitingHost = append(report.AwaitingHost, held.Key)
			}
			if r.hung.Has(id) {
				report.Stuck = append(report.Stuck, held.Key)
				if !r.crawling {
					report.Hung = report.Stuck
				}
			} else if held.Key.Title == r.stalled || r.cutOff.Has(id) {
				report.Waiting = append(report.Waiting, held.Key)
			}
		}
		if r.wrongBytes.Has(id) {
			report.Erred = "it made wrong bytes"
		}
		if !r.silent.Has(id) {
			r.hear(id, wire.Uplink{Report: &report})
		}
	}
}

// step carries out the queue's effects, accepting every claim and move.
func (r *rig) step() {
	e := r.Step(r.now)
	for _, o := range e.Orders {
		require.EqualValues(r, epoch, o.Message.Epoch)
		for _, release := range o.Message.Releases {
			delete(r.heldBy(o.To), release.Key)
		}
		for _, extension := range o.Message.Extensions {
			r.extensions = append(r.extensions, queue.Addressed[wire.Extension]{To: o.To, Message: extension})
		}
		for _, g := range o.Message.Grants {
			r.widths = append(r.widths, g.Terms.Width)
			if g.For == member.None {
				r.grants = append(r.grants, queue.Addressed[wire.Grant]{To: o.To, Message: g})
				r.heldBy(o.To)[g.Key] = wire.Held{Key: g.Key, Queue: epoch, Serial: g.Serial, Terms: g.Terms}
			}
		}
	}
	r.alarms += len(e.Alarms)
	r.handedBack += len(e.Unread)
	r.inbox.PutBack(r.now, e.Unread)
	for _, m := range e.Answers {
		r.verdicts = append(r.verdicts, m.Message.Verdicts...)
		r.holdUps = append(r.holdUps, m.Message.HoldUps...)
		r.follow = append(r.follow, m.Message.Follow...)
		for _, a := range m.Message.Answers {
			r.answers = append(r.answers, queue.Addressed[wire.Answer]{To: m.To, Message: a})
		}
	}
	r.counts.Saved += e.Counts.Saved
	r.counts.SavedVideo += e.Counts.SavedVideo
	r.counts.Stale += e.Counts.Stale
	r.counts.Hedges += e.Counts.Hedges
	if e.Commit != nil {
		var result ledger.Result
		for _, c := range e.Commit.Command.Claims {
			if kept := r.books[c.Key]; kept.Facts.Pruned && kept.Digest != c.Digest {
				result.Claims = append(result.Claims, ledger.Conflict)
				continue
			}
			r.books[c.Key] = ledger.Record{Digest: c.Digest, Holders: []member.ID{1, 2}}
			result.Claims = append(result.Claims, ledger.Accepted)
		}
		for _, m := range e.Commit.Command.Moves {
			r.books[m.Key] = ledger.Record{Digest: m.Digest, Holders: []member.ID{2, 3}}
			result.Moves = append(result.Moves, ledger.Accepted)
		}
		r.Committed(r.now, e.Commit, &result, r.inbox.Look(r.now, e.Commit.Keys()))
		r.step()
	}
}

func (r *rig) pass(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); {
		r.now = r.now.Add(queue.TickEvery)
		r.report()
		r.pulse = r.Tick(r.now)
		r.step()
	}
}

func (r *rig) ask(origin member.ID, asks ...wire.Ask) {
	r.demand(origin, &wire.Demand{Asks: asks})
	r.step()
}

func (r *rig) finish(worker member.ID, key media.Key, body string) {
	r.now = r.now.Add(time.Millisecond)
	r.claim(worker, key, body)
	r.step()
}

func (r *rig) claim(worker member.ID, key media.Key, body string) {
	r.result(worker, wire.Result{Claim: ledger.Claim{Key: key, Epoch: epoch, Digest: media.Sum([]byte(body))}})
}

// holders lists the workers that hold a lease on a segment.
func (r *rig) holders(key media.Key) (ids []member.ID) {
	for id, held := range r.held {
		if _, ok := held[key]; ok {
			ids = append(ids, member.ID(id))
		}
	}
	return ids
}

func key(title string, index uint32) media.Key {
	return media.Key{Title: media.TitleID(title), Rendition: media.R1080, Index: index}
}

func need(key media.Key) wire.Ask { return wire.Ask{Key: key, Need: wire.Segment} }
