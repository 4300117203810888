package admin

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/encode/source/renew"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/importer"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

// lastDate is the last moment that RFC 3339 can write. The end of 9999-12-31, which stands for "never", lies just beyond it.
var lastDate = media.DateOf(time.Date(10000, time.January, 1, 0, 0, 0, 0, time.UTC)) - 1

func describe(title *media.Title) api.Title {
	described := api.Title{
		ID: string(title.ID.Base()), Revision: title.ID.Revision(), Name: title.Name, Popularity: title.Popularity,
		Duration: title.Plan.Length().Seconds(), Segments: int(title.Plan.Segments()),
		SegmentDuration: title.Plan.Time(title.Plan.SegmentFrames).Seconds(), State: api.StateOf(title.Availability, time.Now()),
		Protected: title.Protection != "", Staged: title.Staged, LiveRevision: liveRevision(title),
	}
	if title.From != 0 {
		described.AvailableFrom = min(title.From, lastDate).Time()
	}
	if title.Until != 0 {
		described.AvailableUntil = min(title.Until, lastDate).Time()
	}
	return described
}

func (h *titleHandler) title(r *http.Request) (api.Title, error) {
	if err := h.currentUnlessStale(r); err != nil {
		return api.Title{}, err
	}
	var down member.Set
	for name := range strings.FieldsFuncSeq(r.URL.Query().Get("down"), func(r rune) bool { return r == ',' }) {
		id, err := member.ParseID(name)
		if err != nil {
			return api.Title{}, refusal(http.StatusBadRequest, "down: %v", err)
		}
		if _, known := h.Net.Member(id); known {
			down.Add(id)
		}
	}
	return h.detail(r.Context(), r.PathValue("id"), isStale(r), down)
}

// detail describes a title in full. If it may be stale, the coordinator is not asked for its health.
func (h *titleHandler) detail(ctx context.Context, id string, stale bool, down member.Set) (reply api.Title, err error) {
	title, err := h.findTitle(ctx, id)
	if err != nil {
		return reply, err
	}
	reply = describe(title)
	reply.Keys = h.describeKeys(title)
	reply.Encoder, reply.Tracks = title.Plan.Build, importer.Describe(title)
	if title.Plan.Source != nil {
		reply.Source, reply.SourceDigested = source.Redact(title.Plan.Source.Location), title.Plan.Source.Digest != nil
		options := recipe.OptionsOf(&title.Plan)
		reply.Layout, reply.Profile = options.Layout, options.Profile.Name
		prepared := options.Preparation
		reply.Start, reply.End, reply.Loudness = ifSet(prepared.Start.Seconds()), ifSet(prepared.End.Seconds()), ifSet(prepared.Loudness)
		for _, cue := range prepared.Cues.List() {
			reply.Cues = append(reply.Cues, cue.Seconds())
		}
	}
	reply.Revisions, err = h.revisions(title.ID)
	if err != nil {
		return reply, err
	}

	marks := map[media.Rendition][]byte{}
	for _, track := range title.Plan.Tracks() {
		marks[track.Rendition] = bytes.Repeat([]byte{'0'}, reply.Segments)
	}
	up, short := h.Coordinator.View().Up, 0
	reply.OutOfReach = map[string][]uint32{}
	err = h.eachRecord(title, func(key media.Key, record ledger.Record) {
		marks[key.Rendition][key.Index] = '1'
		reply.SavedSegments++
		reply.SavedBytes += int64(record.Size)
		if !record.Facts.Archived && !slices.ContainsFunc(record.Holders, func(id member.ID) bool { return !down.Has(id) }) {
			reply.OutOfReach[key.Rendition.String()] = append(reply.OutOfReach[key.Rendition.String()], key.Index)
		}
		if !record.Evicted() && len(slices.DeleteFunc(record.Holders, func(id member.ID) bool { return !up.Has(id) })) < 2 {
			short++
		}
	})
	reply.Saved = map[string]string{}
	for rendition, line := range marks {
		if !title.Plan.Track(rendition).Standby { // a title is wholly warm without those
			reply.Saved[rendition.String()] = string(line)
		}
	}
	if !stale {
		reply.Health = h.health(ctx, title, reply.Saved, short)
	}
	return reply, err
}

func ifSet(value float64) *float64 {
	if value == 0 {
		return nil
	}
	return &value
}

// revisions lists those of a title that are not deleted, even if only a lost ledger knew them.
func (h *titleHandler) revisions(id media.TitleID) (numbers []int, err error) {
	current, _, err := h.Ledger.Newest(id)
	for revision := 1; current != nil && revision <= current.ID.Revision(); revision++ {
		if !h.Ledger.Deleted(id.At(revision)) {
			numbers = append(numbers, revision)
		}
	}
	return numbers, err
}

// eachRecord visits the records of a revision's tracks.
func (h *titleHandler) eachRecord(title *media.Title, visit func(media.Key, ledger.Record)) error {
	for _, name := range title.Names() {
		err := h.Ledger.EachRecord(name, func(key media.Key, record ledger.Record) {
			if track := title.Plan.Track(key.Rendition); track != nil && title.NameOf(track) == name { // tracks may share a name
				visit(key, record)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *titleHandler) health(ctx context.Context, title *media.Title, saved map[string]string, short int) *api.Health {
	if _, err := h.vault.Unwrap(title.Protection); title.Protection != "" && err != nil {
		return &api.Health{State: api.Broken, Reason: err.Error()}
	}
	overview, err := h.overview(ctx)
	if err != nil {
		return &api.Health{State: api.HealthUnknown, Reason: err.Error()}
	}
	troubles := h.troubles(overview)
	var flaws []string
	var passing *api.Health
	for _, name := range title.Names() {
		switch trouble := troubles[name]; trouble.State {
		case api.Broken:
			return &trouble
		case api.Degraded:
			passing = &trouble
		}
		if flaw := renew.Flaws(h.Ledger, name); flaw != "" && !slices.Contains(flaws, flaw) {
			flaws = append(flaws, flaw)
		}
	}
	if build := missingBuild(&title.Plan, saved, overview.Builds); build != "" {
		return &api.Health{State: api.Broken, Reason: fmt.Sprintf("no node that is up has the encoder %q", build)}
	}
	if passing != nil {
		return passing
	}
	if short > 0 {
		return &api.Health{State: api.Degraded, Reason: fmt.Sprintf("%d of its segments lack a second live copy", short)}
	}
	return &api.Health{State: api.Healthy, Reason: strings.Join(flaws, "; ")}
}

// missingBuild names an encoder that a plan's unsaved segments need, if it is known that no live node has it.
// The saved segments are marked as in api.Title.
func missingBuild(plan *media.Plan, saved map[string]string, live []string) string {
	if len(live) == 0 {
		return ""
	}
	for _, track := range plan.Tracks() {
		isUnfinished := strings.Contains(saved[track.Rendition.String()], "0")
		if build := plan.BuildOf(&track); isUnfinished && !slices.Contains(live, build) {
			return build
		}
	}
	return ""
}

func (h *titleHandler) overview(ctx context.Context) (wire.Overview, error) {
	ctx, cancel := context.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	overview, err := h.Coordinator.Overview(ctx)
	if err != nil {
		return wire.Overview{}, refusal(http.StatusServiceUnavailable, "the coordinator does not answer: %v", err)
	}
	return overview, nil
}

// troubles says of each track whose segments can't be made why that is, by its name. One whose failure may pass is
// only degraded.
func (h *titleHandler) troubles(overview wire.Overview) map[media.TitleID]api.Health {
	troubles := map[media.TitleID]api.Health{}
	for _, f := range slices.Backward(overview.Failures) {
		if !f.MayPass {
			troubles[f.Key.Title] = api.Health{State: api.Broken, Reason: f.Reason}
		} else if troubles[f.Key.Title].State != api.Broken {
			troubles[f.Key.Title] = api.Health{State: api.Degraded, Reason: f.Reason}
		}
	}
	for _, f := range renew.Broken(h.Ledger) {
		troubles[f.Title] = api.Health{State: api.Broken, Reason: f.Reason}
	}
	return troubles
}

// brokenTitles lists every revision whose segments can't be made, even if that may pass.
func (h *titleHandler) brokenTitles(ctx context.Context) (api.TitlePage, error) {
	page := api.TitlePage{Titles: []api.Title{}}
	overview, err := h.overview(ctx)
	if err != nil {
		return page, err
	}
	troubles := h.troubles(overview)
	listed := map[media.TitleID]bool{}
	for _, name := range slices.Sorted(maps.Keys(troubles)) {
		title, exists, err := h.Ledger.RevisionWith(name)
		if err != nil {
			return page, err
		}
		if exists && !listed[title.ID] {
			listed[title.ID] = true
			described := describe(title)
			described.Health = new(troubles[name])
			page.Titles = append(page.Titles, described)
		}
	}
	return page, nil
}

// describeKeys gives what is public about a title's keys. It gives nothing if they can't be read.
func (h *titleHandler) describeKeys(title *media.Title) (described []api.KeyInUse) {
	keys, err := h.vault.Unwrap(title.Protection)
	if err != nil {
		return nil
	}
	for _, set := range keys.Sets {
		for _, class := range drm.Classes {
			key := set.Keys[class]
			inUse := api.KeyInUse{Scheme: string(set.Scheme), Tracks: string(class), KID: hex.EncodeToString(key.Content.ID[:])}
			if set.Scheme == cenc.CBCS {
				inUse.IV = hex.EncodeToString(key.Content.IV[:])
			}
			for _, signal := range key.Signals {
				inUse.Systems = append(inUse.Systems, string(signal.System))
			}
			described = append(described, inUse)
		}
	}
	return described
}

func (h *titleHandler) jobs(r *http.Request) (api.Jobs, error) {
	title, err := h.findTitle(r.Context(), r.PathValue("id"))
	if err != nil {
		return api.Jobs{}, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), overviewTimeout)
	defer cancel()
	jobs, err := h.Coordinator.Jobs(ctx, title.ID)
	if err != nil {
		return api.Jobs{}, refusal(http.StatusServiceUnavailable, "the coordinator does not answer: %v", err)
	}
	reply := api.Jobs{Jobs: make([]api.Job, len(jobs))}
	for i, job := range jobs {
		reply.Jobs[i] = api.Job{Rendition: job.Key.Rendition.String(), Index: int(job.Key.Index), Class: job.Class.String()}
		if job.Worker != member.None {
			reply.Jobs[i].Node = job.Worker.String()
		}
	}
	return reply, nil
}
