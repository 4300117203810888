//go:build libav

package video

import (
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// A prepared segment is the quick one again, as good but with fewer bits. No setting of a slow encoder gives that for
// all scenes, and an import has measured none. So the quick segment is made first, and its pictures are kept. They are
// then encoded slowly, at about the coarsest setting that loses no more of them. See journal/prepared-search.md.
//
// Thus both forms show the same pictures for the same times, whatever the recipe does to the source.

// Prepare makes a segment of some rungs in a prepared form, each as one closed GOP. It sets the job's parts itself.
func Prepare(r *decode.Decoder, j Job, index uint32, form media.Form, rungs []media.Rendition) ([][]fmp4.Sample, error) {
	j.Parts, j.kept = nil, map[Part]*pictures{}
	defer func() {
		for _, kept := range j.kept {
			kept.free()
		}
	}()
	segments := make([]segment, len(rungs))
	key := media.Key{Index: index} // any quick rung has the same parts
	for i, rung := range rungs {
		segments[i] = segment{job: &j, rung: &j.Recipe.Rungs[rung]}
		for n := range j.Plan.Parts(key) {
			part := Part{j.Plan.Part(key, n), rung}
			j.Parts, j.kept[part] = append(j.Parts, part), new(pictures)
		}
	}
	gops, err := j.encode(r)
	if err != nil {
		return nil, err
	}
	for i, g := range gops {
		segments[i/j.Plan.Parts(key)].add(g)
	}

	all := make([][]fmp4.Sample, len(rungs))
	var making errgroup.Group
	making.SetLimit(max(1, j.Width))
	for i := range segments {
		making.Go(func() (err error) {
			all[i], err = segments[i].match(slowEncoders[form])
			return err
		})
	}
	return all, making.Wait()
}

// pictures are those that an encoder was given, in the order of display.
type pictures []*libav.Frame

// keep adds a copy, since holding a decoder's own memory might change how it hides damage.
func (p *pictures) keep(f *libav.Frame) error {
	kept, err := f.Copy()
	if err == nil {
		*p = append(*p, kept)
	}
	return err
}

func (p *pictures) free() {
	free(*p)
	*p = nil
}
