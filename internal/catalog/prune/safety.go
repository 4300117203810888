package prune

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// A trial that gets no idle time, or no answer from its source, ends after trialPatience and trialFactor times its price.
const trialPatience, trialFactor = 30 * time.Second, 4

// unsafeError says why a title keeps its copies.
type unsafeError string

func (e unsafeError) Error() string { return string(e) }

func unsafef(format string, args ...any) error { return unsafeError(fmt.Sprintf(format, args...)) }

const encodeAgain = `"wick catalog import --replace --reencode" gives it new tracks, and "wick catalog delete --old-revisions" drops these`

type trial struct {
	plan *media.Plan
	key  media.Key
}

// checkSafety fails with an unsafeError unless the held segments of a title may go.
func (p *Pruner) checkSafety(ctx context.Context, title *media.Title, held map[media.Key]ledger.Record, isWhole, withProof bool) error {
	if err := p.checkUnwarmed(title, isWhole); err != nil {
		return err
	}
	var trials []trial // the first held segment of each track
	for _, key := range slices.SortedFunc(maps.Keys(held), media.Key.Compare) {
		if len(trials) > 0 && key.At(0) == trials[len(trials)-1].key.At(0) {
			continue
		}
		plan, err := p.reliablePlan(key.Title)
		if err != nil {
			return err
		}
		trials = append(trials, trial{plan, key})
	}
	if !withProof {
		return nil
	}
	for _, t := range trials {
		if err := p.try(ctx, t, held[t.key].Digest); err != nil {
			return err
		}
	}
	return p.checkSources(ctx, trials)
}

// checkSources reads each track's file whole, from its store. A trial vouches only for the encoder and for a file of
// subtitles: it needs a few blocks of a master, and may find those in a cache. Nor will a file's size and time do,
// since damage need not change them.
func (p *Pruner) checkSources(ctx context.Context, trials []trial) error {
	read := map[[2]string]bool{}
	for _, t := range trials {
		file := t.plan.Source
		if file == nil || read[[2]string{file.Location, string(file.Digest)}] {
			continue
		}
		read[[2]string{file.Location, string(file.Digest)}] = true
		if _, err := p.Reread(ctx, file); err != nil {
			return cmp.Or(ctx.Err(), unsafef("its source could not be verified: %v", source.Name(file.Location, err)))
		}
	}
	return nil
}

// checkUnwarmed keeps what an operator has asked for. Whoever asked only for prepared ladders needs no quick one.
func (p *Pruner) checkUnwarmed(title *media.Title, isWhole bool) error {
	state, err := p.Ledger.TitleState(title.ID)
	if err != nil {
		return err
	}
	keepsPrepared := state.WarmPrepared && isWhole
	if state.Warm || keepsPrepared {
		return unsafef(`it was warmed: "wick warm %s --cancel" lets it go`, title.ID.Base())
	}
	return nil
}

// reliablePlan gives the plan by which a track would be encoded again.
func (p *Pruner) reliablePlan(name media.TitleID) (*media.Plan, error) {
	owner, known, err := p.Ledger.Title(name)
	if !known {
		return nil, cmp.Or(err, unsafef("it changed meanwhile"))
	}
	plan := &owner.Plan
	if _, isSuspect := p.Ledger.Setting(ledger.SuspectPrefix + string(name)); isSuspect {
		return nil, unsafef("a node that made wrong bytes has worked on it: %s", encodeAgain)
	}
	if _, isBroken := p.Ledger.Setting(ledger.BrokenPrefix + string(name)); isBroken {
		return nil, unsafef(`it is broken: "wick status" says why`)
	}
	if plan.Source == nil {
		return plan, nil
	}
	if plan.Undigested() {
		return nil, unsafef("its source has no digest yet, so a change of the file would go unseen")
	}
	if r, err := recipe.Of(plan); err != nil || r.Rules().Decoding == recipe.Trusting {
		return nil, unsafef("its recipe is below 4, and may not give the same bytes twice: %s", encodeAgain)
	}
	return plan, nil
}

// try encodes a segment here, in idle time.
func (p *Pruner) try(ctx context.Context, t trial, recorded media.Digest) error {
	limit := (trialPatience + trialFactor*t.plan.Price(t.key.Rendition, t.plan.Segment(t.key.Index))).Round(time.Second)
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	body, err := contain.Get(func() ([]byte, error) {
		return encode.Segment(limited, p.Encoder, t.plan, t.key, encode.Pace{Width: 1, Priority: media.Prewarm})
	})
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil && limited.Err() != nil:
		return unsafef("a trial encode of %s took over %v", t.key, limit)
	case err != nil:
		return unsafef("a trial encode of %s failed: %v", t.key, err)
	case media.Sum(body) != recorded:
		return unsafef("a trial encode of %s gave other bytes than those recorded", t.key)
	}
	return nil
}
