package ledger

import (
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

// Label names the media that a segment was made of, where an id can't: ledgers that were lost, or went
// back in time, may have given one id to two films. It has the plan's digest as of its source's last
// touch, and then one that holds wherever the source lies, once that has been read through.
type Label string

// Object is a segment that was found in the archive, with the record that leads to it.
type Object struct {
	Adoption
	Label   Label // releases up to 0.3 wrote none
	Written int64 // by the archive's clock, in Unix seconds
}

// LabelOf gives the label of a plan's segments.
func LabelOf(p media.Plan) Label {
	label := PlanDigest(p)
	if p.Source != nil && p.Source.Digest != nil {
		label += "-" + PlanDigest(p.Relocated(&media.Source{Fingerprint: media.Sum(p.Source.Digest).String()}))
	}
	return Label(label)
}

// Matches reports whether two labels are shown to be of the same media. An empty one shows nothing.
func (l Label) Matches(other Label) bool {
	touched, content, read := strings.Cut(string(l), "-")
	otherTouched, otherContent, otherRead := strings.Cut(string(other), "-")
	if read && otherRead {
		return content == otherContent
	}
	return touched != "" && touched == otherTouched
}
