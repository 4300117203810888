package importer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// Rows with one film must be judged together (twins.go), or the one that happened to be read first would win. But no
// title should wait for a whole library to be read. So an import first samples the files, which takes a few small
// reads each. Only rows whose samples are equal wait for each other.

// survey is what an import knows of its files before it reads any whole.
type survey struct {
	samples map[string]sample              // by location
	sizes   map[uint64]int                 // by samples, how many rows must wait for each other
	waiting map[uint64][]finding           // those of them that have been read
	members map[media.TitleID]uint64       // the samples of each such row
	badRows map[uint64]int                 // by samples, the line of a row that is bad as it is written
	placeOf map[media.TitleID]owners.Owner // by a new listed row, the title in whose file's place it lies
	// restrictingRows has those of the badRows that may be meant to restrict their films.
	restrictingRows map[uint64]int
}

type sample struct {
	media.FileID
	err error
}

// takeSurvey comes before any change, so that nothing in it depends on the order of reads.
func (r *Import) takeSurvey(ctx context.Context) error {
	r.survey = survey{
		samples: map[string]sample{}, sizes: map[uint64]int{}, waiting: map[uint64][]finding{},
		members: map[media.TitleID]uint64{}, badRows: map[uint64]int{}, placeOf: map[media.TitleID]owners.Owner{},
		restrictingRows: map[uint64]int{},
	}
	rows, contested, err := r.rowsToSample()
	var bad, restricting []*catalog.Row
	for _, problem := range r.Bad {
		row := &catalog.Row{ID: media.TitleID(fmt.Sprint("line ", problem.Line)), Line: problem.Line, Source: problem.Source}
		if problem.Source != "" {
			bad = append(bad, row)
		}
		if problem.Source != "" && problem.MayRestrict {
			restricting = append(restricting, row)
		}
	}
	if err != nil || len(contested)+len(restricting) == 0 {
		return err
	}
	if len(rows)+len(bad) == 1 {
		return nil
	}
	if err := r.sampleAll(ctx, slices.Concat(rows, bad)); err != nil {
		return err
	}
	for _, row := range bad {
		r.survey.badRows[r.samplesOf(row)] = row.Line
	}
	for _, row := range restricting {
		r.survey.restrictingRows[r.samplesOf(row)] = row.Line
	}
	isContested := map[uint64]bool{}
	for _, row := range contested {
		isContested[r.samplesOf(row)] = true
	}
	for _, row := range rows {
		if samples := r.samplesOf(row); samples != 0 && isContested[samples] {
			r.survey.members[row.ID] = samples
			r.survey.sizes[samples]++
		}
	}
	return nil
}

// rowsToSample lists the rows that may have a new film, or restrict one. It also lists those of them that are
// contested, since they are listed or restricted. Any others may share a film freely.
func (r *Import) rowsToSample() (rows, contested []*catalog.Row, _ error) {
	for some := range slices.Chunk(r.Rows, batch) {
		states, err := r.statesOf(some)
		if err != nil {
			return nil, nil, err
		}
		for i := range some {
			row, state := &some[i], &states[i]
			location, err := r.locate(row)
			isKnown := state.Current != nil && state.Current.Plan.Source != nil && state.Current.Plan.Source.LiesAt(location)
			isRoutine := isKnown && !r.Replace && !r.restricts(row, state)
			if err != nil || r.onlyProfile || row.Source == "" {
				continue
			}
			if row.Listed || !isRoutine { // a listed file may have been overwritten with a copy of a new one
				rows = append(rows, row)
			}
			if isRoutine {
				continue
			}
			if row.Listed || r.availabilityAfter(row, state) != (media.Availability{}) {
				contested = append(contested, row)
			}
			if row.Listed && state.Current == nil && state.Next == row.ID && !state.Deleted {
				if err := r.notePlace(row.ID, location); err != nil {
					return nil, nil, err
				}
			}
		}
	}
	return rows, contested, nil
}

func (r *Import) statesOf(rows []catalog.Row) ([]ledger.TitleState, error) {
	ids := make([]media.TitleID, len(rows))
	for i := range rows {
		ids[i] = rows[i].ID
	}
	return r.Ledger.TitleStates(ids)
}

// notePlace finds the title that a file would be a new export of, if its content turns out to be unknown.
func (r *Import) notePlace(id media.TitleID, location string) error {
	titles, err := r.Owners.Of(media.PlaceID(location))
	for _, title := range titles {
		needsIt := slices.ContainsFunc(title.Masters(), func(master *media.Source) bool { return master.LiesAt(location) })
		if needsIt || title.IsRestricted(time.Now()) {
			r.survey.placeOf[id] = title
			break
		}
	}
	return err
}

// sampleAll samples each location once. A failure stands for the whole import, since a file that was not sampled
// could not be held back for its twins.
func (r *Import) sampleAll(ctx context.Context, rows []*catalog.Row) error {
	rows = slices.DeleteFunc(rows, func(row *catalog.Row) bool {
		location, err := r.locate(row)
		_, isTaken := r.survey.samples[location]
		r.survey.samples[location] = sample{err: err}
		return isTaken || err != nil
	})
	sampling := r.startWork(ctx, rows, checksEach*r.Sources.Width(), func(ctx context.Context, f *finding) (err error) {
		f.location, _ = r.locate(f.Row) // which has succeeded above
		f.sample, err = r.identify(ctx, f.location)
		return err
	})
	defer sampling.stop()
	for range rows {
		select {
		case f := <-sampling.found:
			if f.ownFault != nil {
				return f.ownFault
			}
			r.survey.samples[f.location] = sample{f.sample, f.err}
		case <-ctx.Done():
			return interrupted(ctx)
		}
	}
	return nil
}

func (r *Import) identify(ctx context.Context, location string) (media.FileID, error) {
	file, err := r.Sources.Identify(ctx, location)
	if err != nil {
		return file, fmt.Errorf("%s: %w", source.Redact(location), fromSources(err))
	}
	return file, nil
}

// samplesOf is zero for a row whose file was not sampled.
func (r *Import) samplesOf(row *catalog.Row) uint64 {
	location, _ := r.locate(row) // one that fails has no sample
	return r.survey.samples[location].Samples
}

// arrive takes a finding, and gives those that need wait no longer, which must then be committed together.
func (s *survey) arrive(f finding) []finding {
	samples, waits := s.members[f.ID]
	if !waits {
		return []finding{f}
	}
	s.waiting[samples] = append(s.waiting[samples], f)
	group := s.waiting[samples]
	if len(group) < s.sizes[samples] {
		return nil
	}
	delete(s.waiting, samples)
	return group
}
