package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
	"github.com/wick-cluster/wick/internal/source/renew"
)

// lastDate is the last moment that RFC 3339 can write. The end of 9999-12-31, which stands for "never", lies just beyond it.
var lastDate = media.DateOf(time.Date(10000, time.January, 1, 0, 0, 0, 0, time.UTC)) - 1

func describe(title *media.Title) api.Title {
	described := api.Title{
		ID: string(title.ID.Base()), Revision: title.ID.Revision(), Name: title.Name, Popularity: title.Popularity,
		Duration: title.Plan.Length().Seconds(), Segments: int(title.Plan.Segments()),
		SegmentDuration: title.Plan.Time(title.Plan.SegmentFrames).Seconds(), State: api.StateOf(title, time.Now()),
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
	reply, err := h.detail(r.Context(), r.PathValue("id"), isStale(r), down)
	if err != nil || !asksForUsage(r) {
		return reply, err
	}
	title, err := h.findTitle(r.Context(), r.PathValue("id"))
	if err != nil {
		return reply, err
	}
	usage, _, err := h.usageOf(r.Context(), title)
	if err == nil {
		reply.Usage = &usage[0]
	}
	return reply, err
}

// detail describes a title in full. If it may be stale, neither the coordinator nor its holders are asked.
func (h *titleHandler) detail(ctx context.Context, id string, stale bool, down member.Set) (reply api.Title, err error) {
	title, err := h.findTitle(ctx, id)
	if err != nil {
		return reply, err
	}
	reply = describe(title)
	reply.Keys = h.describeKeys(title)
	reply.Encoder, reply.Tracks = title.Plan.Build, importer.Describe(title)
	describeSource(&reply, title)
	reply.Revisions, err = h.revisions(title.ID)
	if err != nil {
		return reply, err
	}

	marks := map[media.Rendition][]byte{}
	for _, track := range title.Plan.Tracks() {
		marks[track.Rendition] = bytes.Repeat([]byte{'0'}, reply.Segments)
	}
	up, short, lost := h.Coordinator.View().Up, 0, 0
	ladders := h.newPreparedTally(&title.Plan)
	reply.OutOfReach = map[string][]uint32{}
	var remaining map[media.Key][]member.ID
	if !stale && h.RemainingHolders != nil {
		remaining, err = h.RemainingHolders(ctx, title)
		if err != nil {
			return reply, err
		}
	}
	err = h.eachRecord(title, func(key media.Key, record ledger.Record) {
		if holders, isAmiss := remaining[key]; isAmiss {
			record.Holders = holders
			if len(holders) == 0 && !record.Facts.Archived {
				lost++
				return
			}
			if _, isListed := marks[key.Rendition]; isListed && len(holders) == 1 && !record.Facts.Archived {
				reply.LoneCopies++
			}
		}
		if key.Rendition.IsPrepared() {
			ladders.add(key, record, up)
		} else {
			marks[key.Rendition][key.Index] = '1'
			reply.SavedSegments++
			reply.SavedBytes += int64(record.Size)
		}
		if !record.Facts.Archived && !slices.ContainsFunc(record.Holders, func(id member.ID) bool { return !down.Has(id) }) {
			reply.OutOfReach[key.Rendition.String()] = append(reply.OutOfReach[key.Rendition.String()], key.Index)
		}
		if !record.Evicted() && len(slices.DeleteFunc(record.Holders, func(id member.ID) bool { return !up.Has(id) })) < 2 {
			short++
		}
	})
	reply.Saved, reply.Prepared = map[string]string{}, ladders.list()
	for rendition, line := range marks {
		if !title.Plan.Track(rendition).Standby { // a title is wholly warm without those
			reply.Saved[rendition.String()] = string(line)
		}
	}
	if !stale {
		reply.Health = h.health(ctx, title, short, lost, reply.Prepared)
	}
	return reply, err
}

func describeSource(reply *api.Title, title *media.Title) {
	if title.Plan.Source == nil {
		return
	}
	reply.Source, reply.SourceDigested = source.Redact(title.Plan.Source.Location), title.Plan.Source.Digest != nil
	for _, at := range title.Plan.Source.Locations() {
		reply.Locations = append(reply.Locations, source.Redact(at.Location))
	}
	options := recipe.OptionsOf(&title.Plan)
	reply.Layout, reply.Profile = options.Layout, options.Profile.Name
	prepared := options.Preparation
	reply.Start, reply.End, reply.Loudness = ifSet(prepared.Start.Seconds()), ifSet(prepared.End.Seconds()), ifSet(prepared.Loudness)
	for _, cue := range prepared.Cues.List() {
		reply.Cues = append(reply.Cues, cue.Seconds())
	}
	reply.TracksRemoved = revise.RemovedKinds(title) != 0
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

// health also notes the failures of the title's prepared ladders in those.
func (h *titleHandler) health(ctx context.Context, title *media.Title, short, lost int, ladders []api.PreparedLadder) *api.Health {
	if broken := h.unreadableKeys(title); broken != nil {
		return broken
	}
	overview, err := h.overview(ctx)
	if err != nil {
		return &api.Health{State: api.HealthUnknown, Reason: err.Error()}
	}
	noteFailures(ladders, title, overview.Failures)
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
	if broken := h.missingEncoder(title, overview.Builds); broken != nil {
		return broken
	}
	if passing != nil {
		return passing
	}
	if lost > 0 {
		return &api.Health{State: api.Degraded, Reason: fmt.Sprintf("%d of its segments have lost their copies, and are being made again", lost)}
	}
	if short > 0 {
		return &api.Health{State: api.Degraded, Reason: fmt.Sprintf("%d of its segments lack a second live copy", short)}
	}
	return &api.Health{State: api.Healthy, Reason: strings.Join(flaws, "; ")}
}

func (h *titleHandler) unreadableKeys(title *media.Title) *api.Health {
	if title.Protection == "" {
		return nil
	}
	if _, err := h.vault.Unwrap(title.Protection); err != nil {
		return &api.Health{State: api.Broken, Reason: err.Error()}
	}
	return nil
}

// missingEncoder is the health of a title whose unsaved segments need a build that no live node is known to have.
func (h *titleHandler) missingEncoder(title *media.Title, live []string) *api.Health {
	if len(live) == 0 {
		return nil
	}
	for _, track := range title.Plan.Tracks() {
		build := title.Plan.BuildOf(&track)
		if track.Standby || slices.Contains(live, build) {
			continue
		}
		saved, err := h.Ledger.Saved(media.Key{Title: title.NameOf(&track), Rendition: track.Rendition}, title.Plan.Segments())
		if err != nil {
			return &api.Health{State: api.HealthUnknown, Reason: err.Error()}
		}
		if slices.Contains(saved, false) {
			const advice = `start a node with it, or import the title with "--replace --reencode"`
			return &api.Health{State: api.Broken, Reason: fmt.Sprintf("no node that is up has the encoder %q: %s", build, advice)}
		}
	}
	return nil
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
		if f.Key.Rendition.IsPrepared() { // its title plays without it
			continue
		}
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
	add := func(title *media.Title, health *api.Health) {
		if health != nil && !listed[title.ID] {
			listed[title.ID] = true
			described := describe(title)
			described.Health = health
			page.Titles = append(page.Titles, described)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(troubles)) {
		title, exists, err := h.Ledger.RevisionWith(name)
		if err != nil {
			return page, err
		}
		if exists {
			add(title, new(troubles[name]))
		}
	}
	// Nothing reports these faults until a viewer meets them, so look at every title.
	err = h.Ledger.EachTitle(func(title *media.Title) bool {
		add(title, cmp.Or(h.unreadableKeys(title), h.missingEncoder(title, overview.Builds)))
		return ctx.Err() == nil
	})
	return page, cmp.Or(err, ctx.Err())
}

// describeKeys gives what is public about a title's keys. It gives nothing if they can't be read.
func (h *titleHandler) describeKeys(title *media.Title) (described []api.KeyInUse) {
	keys, err := h.vault.Unwrap(title.Protection)
	if err != nil {
		return nil
	}
	for _, set := range keys.Sets {
		for _, class := range set.Classes() {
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
