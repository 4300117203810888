package renew

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A title is broken from a lasting fault of its source until the node that met the fault has made the
// segment that failed, and has found the whole file to be the imported one. If the fault only lasted, any
// member's success will do. Time alone mends nothing.
// Viewers' requests are tried whatever the record says.

const (
	// brokenPrefix and a revision's id name the setting that has its Fault.
	brokenPrefix = "broken/"
	// faultsAtOnce is how many faults go in one command, as when a whole library is lost.
	faultsAtOnce = 256

	// A broken title is checked ever less often, and at once when its record changes. The checks of one
	// title take about one part in checkShare of the time.
	firstCheck   = time.Second
	lastCheck    = 30 * time.Second
	checkShare   = 20
	longestWait  = 10 * time.Minute
	checksAtOnce = 4
)

// Fault is why a title is broken. Its fields are only ever added to.
type Fault struct {
	Title   media.TitleID `cbor:"-"`
	Reason  string        `cbor:"1,keyasint"`
	Node    member.ID     `cbor:"2,keyasint"`           // that met it
	Segment *media.Key    `cbor:"3,keyasint,omitempty"` // that failed, if one did
	// Lasted says that nothing but its duration speaks against the source, which so need not be read whole again.
	Lasted bool `cbor:"4,keyasint,omitempty"`
}

// longestPause bounds the rest after a slow check. That of a fault which only lasted is slow because it waits, and costs little.
func (f Fault) longestPause() time.Duration {
	if f.Lasted {
		return firstCheck
	}
	return longestWait
}

// Broken lists the faults that are not known to be mended, in order of title. It leaves out those of
// tracks that no current revision lists.
func Broken(l *ledger.Ledger) (faults []Fault) {
	for _, f := range faultsIn(l) {
		title, exists, err := l.RevisionWith(f.Title)
		inUse := err == nil && exists && !title.IsRetired()
		if err != nil || inUse {
			faults = append(faults, f)
		}
	}
	return faults
}

// IsBroken reports whether a revision has a fault that is not known to be mended.
func IsBroken(l *ledger.Ledger, id media.TitleID) bool {
	_, broken := l.Setting(brokenPrefix + string(id))
	return broken
}

// faultOf gives a title's fault, or an empty one.
func (r *Renewer) faultOf(id media.TitleID) (f Fault) {
	if value, broken := r.cfg.Ledger.Setting(brokenPrefix + string(id)); broken {
		_ = codec.Unmarshal(value, &f) // faultsIn reports one that can't be read
	}
	return f
}

// settingOf is the stored form of a fault that this node has met.
func (r *Renewer) settingOf(f Fault) ledger.Setting {
	f.Node, f.Reason = r.cfg.Nodes.Net.Self(), clipped(f.Reason)
	value, _ := cbor.Marshal(f) // it is plain data
	return ledger.Setting{Name: brokenPrefix + string(f.Title), Value: value}
}

// clipped makes a reason fit to be stored and sent.
func clipped(reason string) string { return fmt.Sprintf("%.500s", strings.ToValidUTF8(reason, "?")) }

func faultsIn(l *ledger.Ledger) (faults []Fault) {
	for _, s := range l.Settings(brokenPrefix) {
		f := Fault{Title: media.TitleID(strings.TrimPrefix(s.Name, brokenPrefix))}
		if err := codec.Unmarshal(s.Value, &f); err != nil {
			f.Reason = "its fault can't be read: " + err.Error()
		}
		faults = append(faults, f)
	}
	return faults
}

// markBroken keeps each title's first fault, of this one and those that wait. If that fails, the title's next
// failure tries again.
func (r *Renewer) markBroken(ctx context.Context, first Fault) {
	faults := []Fault{first}
	for range min(len(r.faults), faultsAtOnce) {
		faults = append(faults, <-r.faults)
	}
	var c ledger.Command
	reasons := map[media.TitleID]string{}
	for _, f := range faults {
		name := brokenPrefix + string(f.Title)
		_, marked := r.cfg.Ledger.Setting(name)
		if marked || reasons[f.Title] != "" || !r.isCurrent(f.Title) {
			continue
		}
		c.Settings, reasons[f.Title] = append(c.Settings, r.settingOf(f)), f.Reason
	}
	if len(reasons) == 0 {
		return
	}
	if _, err := r.commit(ctx, c); err == nil {
		for id, reason := range reasons {
			r.cfg.Log.Warn("a title is broken", "title", id, "reason", reason)
		}
	}
}

// vigil is this node's watch over one broken title.
type vigil struct {
	place      string // of the source, when it was last checked
	since, due time.Time
	busy       bool
	// checked is when its last check ended, and asked is when the last one did in which other members tried.
	checked, asked time.Time
}

// watchBroken checks the faults that this node met, and its share of those whose node is down.
func (r *Renewer) watchBroken(ctx context.Context) {
	var (
		checks sync.WaitGroup
		mu     sync.Mutex
		busy   int
		vigils map[media.TitleID]*vigil
	)
	defer checks.Wait()
	for self, pause := r.cfg.Nodes.Net.Self(), firstCheck; sleep.For(ctx, pause); {
		began := time.Now()
		mu.Lock()
		before := vigils
		vigils = map[media.TitleID]*vigil{}
		var waiting []Fault
		for _, f := range faultsIn(r.cfg.Ledger) {
			standsIn := f.Node != self && !r.cfg.Nodes.Up(f.Node) && r.cfg.Nodes.Owner(string(f.Title)) == self
			if f.Node != self && !standsIn {
				continue
			}
			v, place := before[f.Title], r.placeOf(f.Title)
			moved := v != nil && v.place != place && !v.busy
			if v == nil || moved {
				v = &vigil{place: place, since: time.Now()}
			}
			vigils[f.Title] = v
			awaited := f.Lasted && r.isPinned(f.Title)
			resting := time.Now().Before(v.due) && !awaited
			if !v.busy && !resting {
				waiting = append(waiting, f)
			}
		}
		// They take turns, or a few that never mend would keep the rest from being checked.
		slices.SortStableFunc(waiting, func(a, b Fault) int { return vigils[a.Title].checked.Compare(vigils[b.Title].checked) })
		for _, f := range waiting[:min(len(waiting), checksAtOnce-busy)] {
			v := vigils[f.Title]
			var others []member.ID
			if time.Since(v.asked) >= lastCheck { // each try may cost them an encode
				others = r.cfg.Nodes.Substitutes()
			}
			v.busy, busy = true, busy+1
			checks.Go(func() {
				began := time.Now()
				r.check(ctx, f, others...)
				mu.Lock()
				defer mu.Unlock()
				v.due = time.Now().Add(min(time.Since(v.since)/4, lastCheck) + min(checkShare*time.Since(began), f.longestPause()))
				v.checked, v.busy, busy = time.Now(), false, busy-1
				if len(others) > 0 {
					v.asked = v.checked
				}
			})
		}
		mu.Unlock()
		pause = max(firstCheck, min(checkShare*time.Since(began), lastCheck))
	}
}

// placeOf changes whenever an import or a renewal may have mended a title. It is empty once the title's
// fault no longer matters.
func (r *Renewer) placeOf(id media.TitleID) string {
	title, exists, err := r.cfg.Ledger.Title(id)
	switch {
	case err != nil:
		return err.Error()
	case !exists || !r.isCurrent(id) || title.Plan.Source == nil:
		return ""
	}
	return fmt.Sprint(title.Plan.Source.Location, title.Plan.Source.Mark, title.Plan.Source.Within)
}

// check forgets a fault that is mended, or no longer matters. The others try too, if the fault only lasted.
func (r *Renewer) check(ctx context.Context, f Fault, others ...member.ID) {
	work, witness := retry{Title: f.Title, Segment: f.Segment}, member.None
	prove := func() (err error) {
		if !f.Lasted {
			return r.proveMended(ctx, f)
		}
		witness, err = r.retryTogether(ctx, work, others)
		return err
	}
	if r.placeOf(f.Title) != "" && contain.Run(prove) != nil {
		return
	}
	if _, err := r.commit(ctx, ledger.Command{Settings: []ledger.Setting{{Name: brokenPrefix + string(f.Title)}}}); err == nil {
		r.cfg.Log.Info("a title is no longer broken", "title", f.Title)
		if witness != member.None { // the failure is now this node's own, and wants a notice
			r.failing.add(work)
		}
	}
}

func (r *Renewer) proveMended(ctx context.Context, f Fault) error {
	title, err := r.title(f.Title)
	if err != nil {
		return err
	}
	undigested := title.Plan.Undigested()
	if undigested {
		record, err := r.digest(ctx, f.Title, media.Prewarm)
		if err != nil {
			return err
		}
		title = &media.Title{ID: title.ID, Plan: title.Plan.Relocated(&record)}
	}
	if f.Segment != nil {
		_, err = encode.Segment(ctx, r.cfg.Encoder, &title.Plan, *f.Segment, encode.Pace{Width: 1, Priority: media.Prewarm})
	}
	if err == nil && !undigested {
		_, err = r.reread(ctx, title, media.Prewarm)
	}
	return err
}

// isCurrent reports whether a title's current revision lists a track.
func (r *Renewer) isCurrent(name media.TitleID) bool {
	revision, listed, _ := r.cfg.Ledger.RevisionWith(name) // a failed read counts as no
	return listed && !revision.IsRetired()
}

// isPinned reports whether an operator has asked to warm a track's title, and so may wait to hear that it is mended.
func (r *Renewer) isPinned(name media.TitleID) bool {
	revision, listed, _ := r.cfg.Ledger.RevisionWith(name) // a failed read counts as no
	if !listed {
		return false
	}
	_, pinned := r.cfg.Ledger.Setting(ledger.WarmPrefix + string(revision.ID))
	return pinned
}
