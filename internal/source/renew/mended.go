package renew

// Time alone mends no title. The node that recorded a fault checks it, ever less often, and at once when the title's
// record changes. If the fault only lasted, it ends when the segment that failed can be made. Any other needs a proof:
// the whole file must be the imported one, too. The node may be the only one that still can't read the file, so other
// members try now and then.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	provePath = "/v8/source/prove"

	firstCheck = time.Second
	lastCheck  = 30 * time.Second
	// The proofs of one title take about one part in checkShare of the time.
	checkShare  = 20
	longestWait = 10 * time.Minute
	// checksAtOnce is for each store, so that a silent one holds up no other's titles.
	checksAtOnce = 16
	proofsAtOnce = 4
)

// vigil is this node's watch over one broken title.
type vigil struct {
	place      place // of the source, when it was last checked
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
		busy   = map[string]int{} // by store
		vigils map[media.TitleID]*vigil
	)
	defer checks.Wait()
	for pause := firstCheck; sleep.For(ctx, pause); {
		began := time.Now()
		mu.Lock()
		var due []Fault
		vigils, due = r.review(vigils)
		for _, f := range due {
			v := vigils[f.Title]
			if busy[v.place.store] >= checksAtOnce {
				continue
			}
			var others []member.ID
			if time.Since(v.asked) >= lastCheck { // each try may cost them an encode
				others = r.cfg.Nodes.Substitutes()
			}
			v.busy = true
			busy[v.place.store]++
			checks.Go(func() {
				wasted := r.check(ctx, f, others...)
				mu.Lock()
				defer mu.Unlock()
				busy[v.place.store]--
				v.checked, v.busy = time.Now(), false
				v.due = v.checked.Add(min(time.Since(v.since)/4, lastCheck) + min(checkShare*wasted, longestWait))
				if len(others) > 0 {
					v.asked = v.checked
				}
			})
		}
		mu.Unlock()
		pause = max(firstCheck, min(checkShare*time.Since(began), lastCheck))
	}
}

// review gives a vigil for each fault that falls to this node. It lists those that are due, with the one that has gone
// longest without a check first, or a few that never mend would take every turn.
func (r *Renewer) review(before map[media.TitleID]*vigil) (vigils map[media.TitleID]*vigil, due []Fault) {
	self := r.cfg.Nodes.Net.Self()
	vigils = map[media.TitleID]*vigil{}
	for _, f := range faultsIn(r.cfg.Ledger) {
		standsIn := f.Node != self && !r.cfg.Nodes.Up(f.Node) && r.cfg.Nodes.Owner(string(f.Title)) == self
		if f.Node != self && !standsIn {
			continue
		}
		v, place := before[f.Title], r.placeOf(f)
		moved := v != nil && v.place != place && !v.busy
		if v == nil || moved {
			v = &vigil{place: place, since: time.Now()}
		}
		vigils[f.Title] = v
		awaited := f.Lasted && r.isPinned(f.Title)
		resting := time.Now().Before(v.due) && !awaited
		if !v.busy && !resting {
			due = append(due, f)
		}
	}
	slices.SortStableFunc(due, func(a, b Fault) int { return vigils[a.Title].checked.Compare(vigils[b.Title].checked) })
	return vigils, due
}

// A place changes whenever an import or a renewal may have mended a title.
type place struct{ store, record string }

// placeOf is empty once a fault no longer matters.
func (r *Renewer) placeOf(f Fault) place {
	title, exists, err := r.cfg.Ledger.Title(f.Title)
	switch {
	case err != nil:
		return place{record: err.Error()}
	case !exists || !r.isCurrent(f.Title, f.Segment) || title.Plan.Source == nil:
		return place{}
	}
	s := title.Plan.Source
	return place{r.cfg.Library.StoreOf(s.Location), fmt.Sprint(s.Location, s.Mark, s.Within, s.Copies)}
}

// check forgets a fault that is mended, or no longer matters. It gives the time that went into proofs that failed.
func (r *Renewer) check(ctx context.Context, f Fault, others ...member.ID) (wasted time.Duration) {
	work, witness := retry{Title: f.Title, Segment: f.Segment}, member.None
	err := contain.Run(func() (err error) {
		switch {
		case r.placeOf(f) == place{}:
		case f.Lasted:
			witness, err = r.retryTogether(ctx, work, others)
		default:
			witness, wasted, err = r.proveInTurn(ctx, work, others)
		}
		return err
	})
	if err != nil {
		return wasted
	}
	if _, err := r.commit(ctx, ledger.Command{Settings: []ledger.Setting{{Name: ledger.BrokenPrefix + string(f.Title)}}}); err == nil {
		r.cfg.Log.Info("a title is no longer broken", "title", f.Title)
		if witness != member.None { // the failure is now this node's own, and wants a notice
			r.failing.add(work)
		}
	}
	return 0
}

// retryTogether tries here and at other members at once, so that a silent store is waited for only once. It
// fails if all do. If only another succeeds, that is the witness.
func (r *Renewer) retryTogether(ctx context.Context, work retry, others []member.ID) (witness member.ID, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan member.ID, 1)
	go func() {
		_, node := rendezvous.AskAround(ctx, others, func(ctx context.Context, node member.ID) (reason string, good bool) {
			err := r.cfg.Nodes.Call(ctx, node, retryPath, work, &reason)
			return reason, err == nil && reason == ""
		})
		found <- node
	}()
	err = r.retryHere(ctx, work)
	if err == nil {
		return member.None, nil
	}
	witness = <-found
	if witness != member.None {
		return witness, nil
	}
	return member.None, err
}

// A proof is what came of one member's attempt to find a file to be the imported one.
type proof struct {
	Holds bool `cbor:"1,keyasint,omitempty"`
	// Refuted says that the file's bytes are at fault, as any member would find.
	Refuted bool `cbor:"2,keyasint,omitempty"`
	// Wasted is the time spent on encoding and reading in vain, once the store had answered.
	Wasted time.Duration `cbor:"3,keyasint,omitempty"`
}

var errUnproven = errors.New("no member has found the file mended")

// proveInTurn tries here, and then at one other member after another, since each may read the whole file. If another
// succeeds, that is the witness.
func (r *Renewer) proveInTurn(ctx context.Context, work retry, others []member.ID) (witness member.ID, wasted time.Duration, _ error) {
	p := r.prove(ctx, work)
	if p.Holds {
		return member.None, 0, nil
	}
	wasted = p.Wasted
	for _, node := range others {
		if p.Refuted {
			break
		}
		p = proof{}
		_ = r.cfg.Nodes.Call(ctx, node, provePath, work, &p) // no answer proves nothing
		if p.Holds {
			return node, 0, nil
		}
		wasted += p.Wasted
	}
	return member.None, wasted, errUnproven
}

func (r *Renewer) proveForPeer(ctx context.Context, _ member.ID, work retry) (proof, error) {
	return r.prove(ctx, work), nil
}

// prove takes a turn only once the store has answered with a file that looks right.
func (r *Renewer) prove(ctx context.Context, work retry) proof {
	title, err := r.title(work.Title)
	if err == nil {
		_, err = r.cfg.Library.Version(ctx, title.Plan.Source)
	}
	if err != nil {
		return proof{Refuted: liesInBytes(err)}
	}
	select {
	case r.proving <- struct{}{}:
		defer func() { <-r.proving }()
	case <-ctx.Done():
		return proof{}
	}
	began := time.Now()
	err = r.makeAndReread(ctx, work)
	if err == nil || errors.Is(err, errUnrecorded) {
		return proof{Holds: err == nil}
	}
	return proof{Refuted: liesInBytes(err), Wasted: time.Since(began)}
}

func (r *Renewer) makeAndReread(ctx context.Context, work retry) error {
	title, err := r.title(work.Title)
	if err != nil {
		return err
	}
	undigested := title.Plan.Undigested()
	if undigested {
		record, err := r.digest(ctx, work.Title, media.Prewarm)
		if err != nil {
			return err
		}
		title = &media.Title{ID: title.ID, Plan: title.Plan.Relocated(&record)}
	}
	if work.Segment != nil {
		_, err = encode.Segment(ctx, r.cfg.Encoder, &title.Plan, *work.Segment, encode.Pace{Width: 1, Priority: media.Prewarm})
	}
	if err == nil && !undigested {
		_, err = r.reread(ctx, title, media.Prewarm)
	}
	return err
}
