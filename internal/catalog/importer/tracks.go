package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/encode/packaging"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// planRevision gives a new revision the row's media, with every track of the old one that is unchanged.
func (r *Import) planRevision(revision *media.Title, f *finding, old *media.Title, wasDeleted bool) (notes []string, err error) {
	revision.Plan = *f.plan
	if old != nil && f.plan.Source == nil && len(old.Plan.Files) > 0 {
		return nil, errors.New(`it would lose the tracks that were added to it: remove them first, with "wick catalog track remove"`)
	}
	if old != nil && f.plan.Source != nil {
		revision.Plan, notes, err = f.replace(old, r.Reencode)
		if err != nil && r.onlyProfile {
			err = fmt.Errorf("import its row with --replace first: %w", err)
		}
		if err != nil {
			return nil, err
		}
	}
	hadRevisions := old == nil && revision.ID.Revision() > 1
	mayBeDeleted := wasDeleted || hadRevisions
	isUndeletion := mayBeDeleted && r.Undelete
	if isUndeletion && f.plan.Source != nil {
		title, err := r.Ledger.FilesOf(f.ID)
		if removed := (owners.Owner{TitleFiles: title}).RemovedBeforeDeletion(); removed != 0 && err == nil {
			revision.Plan, notes, err = revise.Undelete(f.ID, *f.plan, removed, f.answers)
		}
		if err != nil {
			return nil, err
		}
	}
	isReencode := old != nil && r.Reencode
	err = revise.Name(revision, r.Ledger, isUndeletion || isReencode)
	if revision.Plan.Source != nil || isReencode { // a stand-in's salt names its tracks too
		revision.Plan.Salt = cmp.Or(r.Salt, revision.Plan.Salt)
	}
	return slices.Concat(f.notes, notes), err
}

// answersFor gives the request's answers about new tracks, and the row's own.
func (r *Import) answersFor(row *catalog.Row) revise.Answers {
	if row.Take == "" && row.Leave == "" {
		return r.Answers
	}
	return revise.Answers{Take: slices.Concat(r.Answers.Take, strings.Fields(row.Take)), Leave: slices.Concat(r.Answers.Leave, strings.Fields(row.Leave))}
}

// evidence says how the row's source, which was probed, compares with the title's.
func (f *finding) evidence(old *media.Title, reencode bool) revise.Evidence {
	known := revise.Evidence{Reencode: reencode, Added: f.added, Answers: f.answers, Deleted: f.deleted, Stale: f.stale, LeftBehind: f.leftBehind}
	if f.comparedTo == old.ID {
		known.SameMaster, known.SameSidecars = f.same != nil && !f.relaid, f.sameSidecars
	} else { // another import has made this revision meanwhile
		known.SameMaster = old.Plan.Source != nil && old.Plan.Source.SameContent(f.plan.Source)
	}
	return known
}

// differenceOfTracks says why the row's source, which was probed, would not give the title just the tracks that it has.
func (f *finding) differenceOfTracks(old *media.Title) (string, error) {
	plan, notes, err := f.replace(old, false)
	if err != nil || revise.Same(old, &plan) {
		f.notesIfSame = notes
		return "", err
	}
	return cmp.Or(old.Plan.Difference(f.plan), "its tracks"), nil
}

// probeAdded has the newest encoder plan the files that an operator added to a title, so that no track of a
// re-encode needs an older one.
func (r *Import) probeAdded(ctx context.Context, f *finding, old *media.Title) error {
	for _, track := range revise.AddedFiles(old, f.plan) {
		file := &old.Plan.Files[track.File-1].Source
		location := r.working(ctx, f.sightings.after(file, true), nil).Location
		probed, _, err := r.ProbeTracks(ctx, f.plan, location)
		if err == nil && !bytes.Equal(probed.Source.Digest, file.Digest) {
			err = fmt.Errorf("%s: %w", source.Redact(location), source.ErrChanged)
		}
		if err != nil {
			return fmt.Errorf("its added track %s can't be encoded again (%w): put its file back, or remove the track", track.Rendition, fromSources(err))
		}
		f.added = append(f.added, probed)
	}
	return nil
}

// KindNames are the API's names of the kinds of track.
var KindNames = [...]string{media.Video: "video", media.Audio: "sound", media.Subtitles: "subtitles"}

// roleNames are those of the roles. The main one goes without.
var roleNames = map[media.Role]string{media.Commentary: "commentary", media.Description: "description", media.Captions: "captions", media.Dub: "dub"}

// ParseRole reads the API's name of a role.
func ParseRole(name string) (_ media.Role, known bool) {
	for role, own := range roleNames {
		if own == name {
			return role, true
		}
	}
	return media.Main, name == "main"
}

// Describe lists a revision's tracks.
func Describe(revision *media.Title) (tracks []api.Track) {
	for _, t := range revision.Plan.Tracks() {
		track := api.Track{
			Rendition: t.Rendition.String(), Kind: KindNames[t.Rendition.Kind()], ID: string(revision.NameOf(&t)),
			Language: t.Language, Name: t.Name, Role: roleNames[t.Role], Default: t.Default, Forced: t.Forced,
			Standby: t.Standby, Copied: t.Copied,
		}
		if t.Rendition.Kind() == media.Audio {
			variant, _ := packaging.CMAF{}.Variant(revision.Plan.OfFile(t.File), t.Rendition) // an unknown recipe tells neither
			track.Channels, track.Codec = variant.Channels, variant.Codecs
		}
		if t.File > 0 {
			track.Source = source.Redact(revision.Plan.Files[t.File-1].Source.Location)
		}
		if master := revision.Plan.Source; master != nil && track.Source == source.Redact(master.Location) {
			track.Source = ""
		}
		tracks = append(tracks, track)
	}
	return tracks
}
