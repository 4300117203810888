package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/attention"
	"github.com/wick-cluster/wick/internal/source"
)

// A film that was both renamed and edited, if only by a tag, looks like a new one. The one sign is that its title has
// lost its file. So while a restricted title's master is at none of its locations, a listing's new files wait for the
// operator's word that none of them is that film. The ledger then notes the master as gone, so each is asked about once,
// unless an import finds it in its place again.

// maxAsked is how many titles or files a question names in full. With --skip-bad, the result lists every file.
const maxAsked = 200

var errMayBeMissing = errors.New("it may be the film of a restricted title whose file has gone")

// missingMaster is a restricted title's master, by each location at which it was known.
type missingMaster struct {
	title owners.Owner
	files []media.FileID
	// staysOpen says that no answer settles it, since the film may still be there, and may yet be renamed. An unknown
	// file lies in its place, or the store of a living title is down.
	staysOpen bool
}

// missing is what an import knows of such masters.
type missing struct {
	masters    []missingMaster
	isSought   bool
	downStores sync.Map                  // which are not asked again
	met        map[uint64][]media.FileID // by samples, the files that the import has read or recognized
	question   string                    // for the operator, if files were left out
}

// meet notes the content of a row's file, which may be a missing master in a new place.
func (m *missing) meet(f *finding) {
	if f.plan == nil && f.same == nil {
		return
	}
	if m.met == nil {
		m.met = map[uint64][]media.FileID{}
	}
	if file := f.content(); !slices.ContainsFunc(m.met[file.Samples], file.SameContent) {
		m.met[file.Samples] = append(m.met[file.Samples], file)
	}
}

// isInDoubt reports whether a row must wait for the import's end, which shows whether the missing masters have only moved.
func (r *Import) isInDoubt(ctx context.Context, f *finding) (bool, error) {
	if !f.Listed || !f.bringsFilm() {
		return false, nil
	}
	if !r.missing.isSought {
		if err := r.seekMasters(ctx); err != nil {
			return false, err
		}
		r.missing.isSought = true
	}
	return len(r.missing.masters) > 0, nil
}

// seekMasters looks for the master of each title that is more restricted than the import's new titles would be.
func (r *Import) seekMasters(ctx context.Context) error {
	var offered media.Availability
	if r.Protect != nil {
		offered.Protection = "any"
	}
	if r.Stage {
		offered.Held = media.OffAir
	}
	titles, err := r.Owners.Guarded()
	if err != nil {
		return err
	}
	var sought []missingMaster
	for _, title := range titles {
		for _, files := range title.Whereabouts() {
			if owners.IsLooser(offered, title.AvailabilityOf(files[0]), time.Now()) || title.HasRemovals() {
				sought = append(sought, missingMaster{title: title, files: files})
			}
		}
	}
	listed := map[uint64]string{} // an earlier release kept only a hash of a deleted title's path
	for i := range r.Rows {
		location, _ := r.locate(&r.Rows[i]) // a bad one is named in its turn
		listed[media.PlaceID(location).Place] = location
	}
	delete(listed, 0)
	isThere := make([]bool, len(sought))
	var looking errgroup.Group
	looking.SetLimit(checksEach * r.Sources.Width())
	for i := range sought {
		looking.Go(func() error {
			isThere[i] = slices.ContainsFunc(sought[i].files, func(file media.FileID) bool {
				return r.stillHas(ctx, cmp.Or(file.Location, listed[file.Place]), file, &sought[i])
			})
			return ctx.Err()
		})
	}
	if looking.Wait() != nil {
		return interrupted(ctx)
	}
	for i := range sought {
		if !isThere[i] {
			r.missing.masters = append(r.missing.masters, sought[i])
		}
	}
	return nil
}

// stillHas reports whether a location still has a master, as far as samples tell. A store that can't say may have lost it.
func (r *Import) stillHas(ctx context.Context, location string, file media.FileID, master *missingMaster) bool {
	if location == "" {
		return false
	}
	now, err := media.FileID{}, encode.ErrSourceUnavailable
	if _, isDown := r.missing.downStores.Load(storeOf(location)); !isDown {
		now, err = r.Sources.Identify(ctx, location)
	}
	switch {
	case errors.Is(err, encode.ErrSource):
	case err != nil:
		r.missing.downStores.Store(storeOf(location), true)
		master.staysOpen = master.staysOpen || len(master.title.Revisions) > 0
	case now.Samples != file.Samples:
		titles, _ := r.Owners.Of(media.FileID{Samples: now.Samples}) // a failure counts as none
		master.staysOpen = master.staysOpen || len(titles) == 0
	}
	return err == nil && now.Samples == file.Samples
}

// askAboutMissing leaves out the listed rows with new films, unless no master is missing or the operator has answered.
func (r *Import) askAboutMissing(ctx context.Context, findings []finding) error {
	var suspects []*finding
	isReplaced := map[media.TitleID]bool{}
	for i := range findings {
		isReplaced[findings[i].ID] = findings[i].bringsFilm()
	}
	lost := slices.DeleteFunc(slices.Clone(r.missing.masters), func(m missingMaster) bool {
		return isReplaced[m.title.ID] || slices.ContainsFunc(m.files, func(file media.FileID) bool {
			return slices.ContainsFunc(r.missing.met[file.Samples], file.SameContent)
		})
	})
	for i := range findings {
		if f := &findings[i]; f.Listed && f.bringsFilm() {
			suspects = append(suspects, f)
		}
	}
	if len(lost) == 0 || len(suspects) == 0 {
		return nil
	}
	slices.SortFunc(suspects, func(a, b *finding) int { return cmp.Compare(a.location, b.location) })
	code := confirmation(lost, suspects)
	if code == r.Confirm {
		return r.noteGone(ctx, lost)
	}
	for _, f := range suspects {
		f.conflict = errMayBeMissing
		r.Bad = append(r.Bad, catalog.Problem{Line: f.Line, ID: f.ID, Cause: errMayBeMissing.Error()})
	}
	r.missing.question = question(lost, suspects, code)
	return nil
}

// confirmation names one question. No other has the same code, so an answer can't be left in a script.
func confirmation(lost []missingMaster, suspects []*finding) string {
	hash := sha256.New()
	for _, m := range lost {
		fmt.Fprintln(hash, m.title.ID, m.files)
	}
	for _, f := range suspects {
		fmt.Fprintln(hash, f.content())
	}
	return fmt.Sprintf("%.4x", hash.Sum(nil))
}

func question(lost []missingMaster, suspects []*finding, code string) string {
	var titles, files []string
	for _, m := range lost {
		titles = append(titles, string(m.title.ID))
	}
	for _, f := range suspects {
		files = append(files, fmt.Sprintf("%q", source.Redact(f.location)))
	}
	titles = slices.Compact(titles)
	return strings.Join([]string{
		"These titles are withdrawn, deleted or staged, or have dates, keys or removed tracks, and their files are out of reach or have gone: " + attention.Names(titles, len(titles) <= maxAsked) + ".",
		"These new files may be edited copies of them, and were left out: " + attention.Names(files, len(files) <= maxAsked) + ".",
		fmt.Sprintf("If one is, %s.", howToReplace(lost[0].title.ID, len(lost[0].title.Revisions) > 0, source.Redact(suspects[0].location))),
		"If none is, repeat this import with --confirm " + code,
	}, "\n")
}

func (r *Import) noteGone(ctx context.Context, lost []missingMaster) error {
	if r.DryRun {
		return nil
	}
	var notes []ledger.Relocation
	for _, m := range slices.DeleteFunc(lost, func(m missingMaster) bool { return m.staysOpen }) {
		for _, file := range m.files {
			notes = append(notes, m.title.NoteOfLeaving(file))
		}
	}
	_, err := r.commitMoves(ctx, notes)
	return err
}

// notesOfReturn ends the operator's word that a master is gone, if a row has it in its old place.
func (r *Import) notesOfReturn(findings []finding) ([]ledger.Relocation, error) {
	var found []media.FileID
	for i := range findings {
		if file := findings[i].content(); file.Samples != 0 {
			file.Place = media.PlaceID(findings[i].location).Place
			found = append(found, file)
		}
	}
	if len(found) == 0 {
		return nil, nil
	}
	return r.Owners.NotesOfReturn(found)
}
