package media

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// A viewer who waits needs a quick encode, which spends bits to save time. Idle cores can make the same ladder
// again, slowly and with fewer bits. That is a prepared ladder.
//
// No plan lists a prepared track, since a plan never changes and older titles must gain them too. It is a further
// rendition under the name of the quick rung that it follows, as in "film~k3v7q2m4x6b5n7rt/720p-h264". So whatever
// stages, takes down, encrypts, backs up or erases a rung does the same to its prepared tracks.
//
// Its bytes depend on its form and on what that name stands for, and on nothing else. So a form that has been
// released never changes: a better recipe is a new form.

// Form says how a rung is encoded.
type Form uint8

// The forms. Their numbers are stored in keys.
const (
	Quick    Form = iota // as the plan lists it
	SlowH264             // offered in place of the quick ladder
	AV1                  // offered beside a ladder of H.264
)

// FormCount counts the forms, with Quick.
const FormCount = len(forms)

// PreparedForms lists all but Quick.
var PreparedForms = []Form{SlowH264, AV1}

// formStride is how far apart the renditions of one rung's forms are numbered.
const formStride = 16

var forms = [...]struct {
	name string
	// price and bits are multiples of the quick rung's, as real video has them on average. The queue prices each
	// real segment by encode.Encoder.Cost.
	price, bits float64
}{
	Quick:    {"quick", 1, 1},
	SlowH264: {"h264", 8, 0.7},
	AV1:      {"av1", 15, 0.55},
}

func (f Form) String() string { return forms[f].name }

// Bits is the share of a quick rung's bits that the form is expected to take.
func (f Form) Bits() float64 { return forms[f].bits }

// Price is what the form is expected to cost, from what the quick rung does.
func (f Form) Price(quick time.Duration) time.Duration {
	return time.Duration(float64(quick) * forms[f].price)
}

// Copies is how many nodes should hold a segment of the form, in a cluster of some size that has no archive.
//
// A cluster outlives the loss of up to half of its nodes, and each further copy halves the segments that this takes. A
// prepared form gets enough that its viewers then cost no more than viewers of the quick ladder, who can all step down
// to a rung of a quarter of the price. But a majority of the nodes is always enough. See journal/prepared-losses.md.
func (f Form) Copies(nodes int) int {
	const least, stepDown = 2, 4
	if f == Quick {
		return least
	}
	enough := least + int(math.Ceil(math.Log2(stepDown*forms[f].price)))
	return max(least, min(enough, (nodes+1)/2))
}

// MayBeLost reports whether a minority of so many nodes can have all copies of one of the form's segments.
func (f Form) MayBeLost(nodes int) bool { return 2*f.Copies(nodes) < nodes }

// Build names the encoder that makes the form of the rungs which another build makes quickly.
func (f Form) Build(quick string) string {
	if f == Quick {
		return quick
	}
	return quick + "+" + f.String()
}

// Forms is a set of prepared forms.
type Forms uint8

// With adds a form.
func (s Forms) With(f Form) Forms { return s | 1<<f }

// Without takes a form out.
func (s Forms) Without(f Form) Forms { return s &^ (1 << f) }

// Has reports whether the set has a form.
func (s Forms) Has(f Form) bool { return s.With(f) == s }

// List gives the forms in order.
func (s Forms) List() []Form {
	return slices.DeleteFunc(slices.Clone(PreparedForms), func(f Form) bool { return !s.Has(f) })
}

const noForms = "none"

// String is the text that ParseForms reads.
func (s Forms) String() string {
	var names []string
	for _, f := range s.List() {
		names = append(names, f.String())
	}
	if names == nil {
		return noForms
	}
	return strings.Join(names, ",")
}

// ParseForms reads a list such as "h264,av1", or "none".
func ParseForms(text string) (set Forms, _ error) {
	if strings.EqualFold(strings.TrimSpace(text), noForms) {
		return 0, nil
	}
	for word := range strings.SplitSeq(text, ",") {
		form, known := formNamed(strings.ToLower(strings.TrimSpace(word)))
		if !known {
			return 0, fmt.Errorf("wick can't prepare %.20q: write h264, av1, h264,av1 or none", word)
		}
		set = set.With(form)
	}
	return set, nil
}

func formNamed(name string) (Form, bool) {
	for _, f := range PreparedForms {
		if f.String() == name {
			return f, true
		}
	}
	return Quick, false
}

// Form is Quick for any track that a plan lists.
func (r Rendition) Form() Form {
	if r.Kind() != Video {
		return Quick
	}
	return Form(r / formStride)
}

// IsPrepared reports whether the rendition is a rung of a prepared ladder.
func (r Rendition) IsPrepared() bool { return r.Form() != Quick }

// Quick is the rung that a prepared one follows. Any other rendition is its own.
func (r Rendition) Quick() Rendition { return r - Rendition(r.Form())*formStride }

// In is the same rung in some form. Only video has forms.
func (r Rendition) In(f Form) Rendition { return r.Quick() + Rendition(f)*formStride }

// Preparable reports whether the revision can have prepared ladders. Players choose badly within a ladder that has
// a gap or mixes forms, so one with a rung that is not encoded can't.
func (p *Plan) Preparable() bool {
	ladder := p.Ladder()
	return len(ladder) > 0 && !slices.ContainsFunc(ladder, func(t Track) bool { return !t.isPreparable() })
}

func (t *Track) isPreparable() bool {
	return !t.Standby && !t.Copied && t.Rendition.In(SlowH264).Valid()
}

// LadderIn lists the ladder in some form, lowest first. It is empty if the revision can't have that.
func (p *Plan) LadderIn(f Form) []Track {
	if f == Quick {
		return p.Ladder()
	}
	if !p.Preparable() {
		return nil
	}
	ladder := slices.Clone(p.Ladder())
	for i := range ladder {
		ladder[i] = ladder[i].in(f)
	}
	return ladder
}

// CheapestIn is Cheapest for a viewer of some form, who can't leave it. Prepared ladders have no standby rungs.
func (p *Plan) CheapestIn(f Form) *Track {
	if f == Quick {
		return p.Cheapest()
	}
	return new(p.Whole().Tracks()[0].in(f))
}

// preparedTrack is Track for a prepared rendition.
func (p *Plan) preparedTrack(r Rendition) *Track {
	quick := p.Track(r.Quick())
	if quick == nil || !quick.isPreparable() || !r.Valid() {
		return nil
	}
	return new(quick.in(r.Form()))
}

func (t Track) in(f Form) Track {
	t.Rendition, t.Price = t.Rendition.In(f), f.Price(t.Price)
	return t
}

// BuildFor names the encoder that makes a rendition of the plan's own source.
func (p *Plan) BuildFor(r Rendition) string { return r.Form().Build(p.Build) }
