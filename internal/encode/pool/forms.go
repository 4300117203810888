package pool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// preparedLimit is the time that a batch of prepared parts may take on top of a quick one's. A ladder of AV1 from 4K
// takes about ten minutes on one slot.
const preparedLimit = 30 * time.Minute

// testForm has the process find out whether it makes a prepared form. Until then it is taken not to.
func (p *process) testForm(group *child.Group, form media.Form) error {
	if !p.knowsForms {
		return errOlderThanForms
	}
	var reply wire.Message
	err := group.Host(p.Process, func() error {
		err := p.conn.Send(wire.Job{TestsForm: form})
		if err == nil {
			err = p.conn.Receive(&reply)
		}
		if err != nil {
			return p.Fail(err)
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case reply.Done == nil:
		return errors.New("it gave no result")
	case reply.Done.Error != "":
		return errors.New(reply.Done.Error)
	}
	for _, build := range p.builds {
		p.prepared = append(p.prepared, form.Build(build))
	}
	return nil
}

var errOlderThanForms = errors.New("it is older than prepared ladders")

// learns reports whether a new process makes a build, once it has run any further test that the build calls for.
func (p *process) learns(group *child.Group, build string) bool {
	for _, form := range media.PreparedForms {
		if slices.ContainsFunc(p.builds, func(quick string) bool { return form.Build(quick) == build }) {
			return p.testForm(group, form) == nil
		}
	}
	return p.has(build)
}

// preparedBuilds tests the forms of a process of the nth program. To lack one is no fault, since the node still makes
// all else, so the reason is only logged, and once.
func (p *pool) preparedBuilds(group *child.Group, w *process, n int) []string {
	for _, form := range media.PreparedForms {
		err := w.testForm(group, form)
		if err == nil || errors.Is(err, errOlderThanForms) || group.Context().Err() != nil {
			continue
		}
		if _, told := p.lacksTold.LoadOrStore(fmt.Sprint(n, form), true); !told {
			p.log.Warn("an encoder can't make a prepared ladder, as the release's wick-encoder can", "program", p.programs[n], "form", form, "reason", err)
		}
	}
	return w.prepared
}

// slowWork is what each form takes beyond the quick encode with which it begins. See journal/prepared-search.md.
var slowWork = map[media.Form]struct {
	pixel, bit float64 // nanoseconds for each pixel, and for each bit of the quick rung, over the usual number of attempts
	memory     int     // bytes for each pixel of a picture
}{
	media.SlowH264: {65, 450, 170},
	media.AV1:      {150, 800, 350},
}

// preparedCost takes the cost of a rung's quick segment. The price does not follow the track's, which is only a
// multiple of the quick one, since the source is decoded just once.
func preparedCost(c encode.Cost, p encode.Part, rung *recipe.Rung, span media.Span) encode.Cost {
	work, area := slowWork[p.Key.Rendition.Form()], rung.Width*rung.Height
	pixels, bits := area*int(span.Count)/rung.Stride(), float64(rung.Average)*p.Plan.Time(span.Count).Seconds()
	c.Price = p.Plan.Price(p.Key.Rendition.Quick(), span) + time.Duration(work.pixel*float64(pixels)+work.bit*bits)
	c.Memory += int64(work.memory*area + pixels*3/2) // all of the segment's pictures are kept
	c.Serial = 0.5
	return c
}
