package admin

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/prepare"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/saved"
)

// pinPrepared puts titles' prepared ladders at the head of prewarm.
func (h *changeHandler) pinPrepared(r *http.Request, ids api.IDs) (api.IDs, error) {
	overview, _ := h.catalog.overview(r.Context()) // without it, a pin waits for its encoder
	return h.forEach(pinning, func(ctx context.Context, id string, cmd *ledger.Command) error {
		title, err := h.catalog.findTitle(ctx, id)
		if err != nil {
			return err
		}
		if err := h.checkPreparable(title, overview.Builds); err != nil {
			return refusal(http.StatusConflict, "%s can't be prepared: %v", id, err)
		}
		when := binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano())+uint64(len(cmd.Settings)))
		cmd.Settings = append(cmd.Settings, ledger.Setting{Name: ledger.WarmPreparedPrefix + string(title.ID), Value: when})
		cmd.Edits = append(cmd.Edits, ledger.Edit{ID: title.ID.Base(), WarmPrepared: true})
		return nil
	})(r, ids)
}

// checkPreparable takes the builds that live nodes have, if those are known.
func (h *changeHandler) checkPreparable(title *media.Title, builds []string) error {
	plan, now := &title.Plan, time.Now()
	forms := prepare.FormsOf(h.Ledger, plan)
	switch {
	case title.Replaced:
		return fmt.Errorf("only a title's newest revision can, so name %s", title.ID.Base())
	case !title.Warmable(now):
		return fmt.Errorf("it is %s", api.StateOf(title, now))
	case !plan.Preparable():
		return fmt.Errorf(`its ladder has the master's own video: take "source" out of the rungs of the profile %s`, prepare.ProfileOf(plan))
	case forms == 0:
		return fmt.Errorf(`its profile prepares nothing: run "wick profile set %s --prepare h264"`, prepare.ProfileOf(plan))
	}
	for _, form := range forms.List() {
		for _, rung := range plan.LadderIn(form) {
			if build := plan.BuildOf(&rung); len(builds) > 0 && !slices.Contains(builds, build) {
				const advice = `start a node with it, or leave %s out of "wick profile set %s --prepare"`
				return fmt.Errorf("no node that is up has the encoder %q: "+advice, build, form, prepare.ProfileOf(plan))
			}
		}
	}
	return nil
}

// preparedTally gathers the records of a revision's prepared ladders.
type preparedTally struct {
	forms   media.Forms // that its profile prepares
	ladders [media.FormCount]api.PreparedLadder
	archive saved.ArchiveState
}

func (h *titleHandler) newPreparedTally(plan *media.Plan) *preparedTally {
	t := &preparedTally{forms: prepare.FormsOf(h.Ledger, plan)}
	if h.ArchiveReach != nil {
		t.archive = h.ArchiveReach()
	}
	for _, form := range media.PreparedForms {
		t.ladders[form] = api.PreparedLadder{Form: form.String(), Segments: len(plan.LadderIn(form)) * int(plan.Segments()), Offered: t.forms.Has(form)}
	}
	return t
}

func (t *preparedTally) add(key media.Key, record ledger.Record, up member.Set) {
	ladder := &t.ladders[key.Rendition.Form()]
	ladder.SavedSegments++
	ladder.SavedBytes += int64(record.Size)
	ladder.Offered = ladder.Offered && record.InReach(up.Has, t.archive)
}

// list has the ladders that are wanted, or of which anything is saved.
func (t *preparedTally) list() (ladders []api.PreparedLadder) {
	for _, form := range media.PreparedForms {
		ladder := t.ladders[form]
		ladder.Wanted, ladder.Offered = t.forms.Has(form), ladder.Offered && ladder.SavedSegments == ladder.Segments
		if ladder.Wanted || ladder.SavedSegments > 0 {
			ladders = append(ladders, ladder)
		}
	}
	return ladders
}

// noteFailures gives each of a revision's ladders the reason why a segment of it can't be made, if that will not pass.
func noteFailures(ladders []api.PreparedLadder, title *media.Title, failures []wire.FailedSegment) {
	names := title.Names()
	for _, f := range failures {
		for i := range ladders {
			if !f.MayPass && ladders[i].Form == f.Key.Rendition.Form().String() && slices.Contains(names, f.Key.Title) {
				ladders[i].Failure = f.Reason
			}
		}
	}
}

func describePrepared(savings map[media.Form]wire.Saving) (described []api.PreparedShare) {
	for _, form := range media.PreparedForms {
		if s := savings[form]; s.Viewers > 0 {
			described = append(described, api.PreparedShare{Form: form.String(), Viewers: s.Viewers, Saves: s.Bits})
		}
	}
	return described
}

// readForms gives nil for a definition that leaves the choice to wick.
func readForms(definition api.ProfileDefinition) (*media.Forms, error) {
	if definition.Prepare == "" {
		return nil, nil
	}
	forms, err := media.ParseForms(definition.Prepare)
	return &forms, err
}

// onlyPrepares reports whether a definition says nothing of the tracks that a plan lists.
func onlyPrepares(d api.ProfileDefinition) bool {
	return d.Prepare != "" && strings.Join(d.Rungs, "") == "" && d.StereoBitrate == "" && !d.PassAC3
}

// profileToPrepare gives the profile that such a definition leaves as it is.
func (h *profileHandler) profileToPrepare(name string) (profile.Profile, error) {
	p, defined := importer.FindProfile(h.Ledger, name)
	if name == profile.Standard {
		return profile.Profile{Name: name}, nil
	}
	if !defined {
		return p, refusal(http.StatusNotFound, "there is no profile %.60q: give it rungs too", name)
	}
	return p, nil
}
