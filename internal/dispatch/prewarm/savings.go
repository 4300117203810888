package prewarm

import "github.com/wick-cluster/wick/internal/media"

// comparedSegments is how many of a title's segments are weighed in two forms.
const comparedSegments = 8

// Saving is what one prepared form does for the whole audience.
type Saving struct {
	Viewers float64 // the share who are offered it
	Bits    float64 // the share of all video's bits that devices which play it are spared
}

// addSavings counts a title that stands for some share of the viewers.
func (p *Planner) addSavings(to *[media.FormCount]Saving, t *title, share float64) error {
	offered, _ := p.formsOf(t)
	bits := 1.0
	for _, form := range media.PreparedForms { // a device that plays a form plays those before it too
		if (t.whole & offered).Has(form) {
			var err error
			bits, err = p.weigh(t, form)
			if err != nil {
				return err
			}
			to[form].Viewers += share
		}
		to[form].Bits += share * (1 - bits)
	}
	return nil
}

// weigh gives a whole ladder's bytes over the quick one's, in some segments that are saved in both forms. If there are
// none, it gives what is typical of the form.
func (p *Planner) weigh(t *title, form media.Form) (float64, error) {
	var sizes [2]float64
	for _, k := range t.rungs() {
		saved, err := p.ledger.Saved(t.key(k, 0), t.segments)
		if err != nil {
			return 0, err
		}
		for index := uint32(0); index < t.segments; index++ {
			if !saved[index] {
				continue
			}
			for i, f := range [...]media.Form{media.Quick, form} {
				key := t.key(k, index)
				key.Rendition = key.Rendition.In(f)
				record, _, err := p.ledger.Record(key)
				if err != nil {
					return 0, err
				}
				sizes[i] += float64(record.Size)
			}
			index += t.segments / comparedSegments
		}
	}
	if sizes[0] == 0 {
		return form.Bits(), nil
	}
	return sizes[1] / sizes[0], nil
}
