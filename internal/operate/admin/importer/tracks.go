package importer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/packaging"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/revise"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// planRevision gives a new revision the row's media, with every track of the old one that is unchanged.
func (r *Import) planRevision(revision *media.Title, f *finding, old *media.Title) (notes []string, err error) {
	revision.Plan = *f.plan
	if old != nil && f.plan.Source != nil {
		revision.Plan, notes, err = revise.Replace(f.withRemovals(old), *f.plan, f.evidence(old, r.Reencode))
		if err != nil {
			return nil, err
		}
		f.moves.applyTo(&revision.Plan)
	}
	isUndeletion := old == nil && revision.ID.Revision() > 1 && r.Undelete
	isReencode := old != nil && r.Reencode
	err = revise.Name(revision, r.Ledger, isUndeletion || isReencode)
	if revision.Plan.Source != nil || isReencode { // a stand-in's salt names its tracks too
		revision.Plan.Salt = cmp.Or(r.Salt, revision.Plan.Salt)
	}
	return slices.Concat(f.notes, notes), err
}

// withRemovals gives a revision that notes the removals which an earlier release did not.
func (f *finding) withRemovals(revision *media.Title) *media.Title {
	noted := *revision
	noted.Plan.Unwanted = slices.Concat(revision.Plan.Unwanted, f.removed)
	return &noted
}

// evidence says how the row's source, which was probed, compares with the title's.
func (f *finding) evidence(old *media.Title, reencode bool) revise.Evidence {
	if f.comparedTo == old.ID {
		return revise.Evidence{SameMaster: f.same != nil && !f.relaid, SameSidecars: f.sameSidecars, Reencode: reencode, Added: f.added}
	}
	// Another import has made this revision meanwhile.
	sameMaster := old.Plan.Source != nil && old.Plan.Source.SameContent(f.plan.Source)
	return revise.Evidence{SameMaster: sameMaster, Reencode: reencode, Added: f.added}
}

// differenceOfTracks says why the row's source, which was probed, would not give the title just the tracks that it has.
func (f *finding) differenceOfTracks(old *media.Title) (string, error) {
	plan, _, err := revise.Replace(f.withRemovals(old), *f.plan, f.evidence(old, false))
	if err != nil || revise.Same(old, &plan) {
		return "", err
	}
	return cmp.Or(old.Plan.Difference(f.plan), "its tracks"), nil
}

const followsRemovedNote = "A file whose tracks you removed has moved or changed. They stay out, and this revision records the file as it is now."

// mustFollowRemoved reports whether a row that gives a title the same tracks needs a revision all the same, since a
// removed file would otherwise be lost sight of. That is not worth staging a title for, or replacing what is staged.
func (r *Import) mustFollowRemoved(f *finding, old *media.Title, state *ledger.TitleState) bool {
	isProbed := f.plan != nil && f.plan.Source != nil
	wouldStage := r.Stage && state.Availability.Held == ""
	if !isProbed || !r.Replace || r.onlyProfile || wouldStage || old.ID != state.Current.ID || r.unseen(state.Decided.Media) {
		return false
	}
	noted := f.withRemovals(old)
	wanted := revise.Wanted(noted, *f.plan)
	return revise.FollowsRemoved(noted, &wanted)
}

// probeAdded has the newest encoder plan the files that an operator added to a title, so that no track of a
// re-encode needs an older one.
func (r *Import) probeAdded(ctx context.Context, f *finding, old *media.Title) error {
	for _, track := range revise.AddedFiles(old, f.plan) {
		file := &old.Plan.Files[track.File-1].Source
		location := f.moves.after(file).Location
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
