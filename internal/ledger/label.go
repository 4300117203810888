package ledger

import (
	"fmt"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/media"
)

// Label names the media that a segment of a revision from release 0.4 or older was made of. Its id can't: ledgers
// that were lost, or went back in time, may have given one id to two films. It has the plan's digest as of its source's last
// touch, and then one that holds wherever the source lies, once that has been read through.
type Label string

// Object is a segment that was found in the archive, with the record that leads to it.
type Object struct {
	Adoption
	Label Label // releases up to 0.3 wrote none
}

// Fits reports whether an object is shown to be of the media that its name has now. A hashed name shows that by
// itself. One from release 0.4 or older is a revision's id, which a lost ledger may have given to other media.
func (o Object) Fits(title *media.Title) bool {
	return o.Key.Title.Hashed() || o.Label.Matches(LabelOf(title.Plan))
}

// PlanDigest tells apart the plans of revisions from release 0.4 or older, whose tracks are not named by their
// bytes. It leaves out where the source lies, and what is learnt of it after the import.
func PlanDigest(p media.Plan) string {
	if p.Source != nil {
		p.Source = &media.Source{Fingerprint: p.Source.Fingerprint, Recipe: p.Source.Recipe}
	}
	return fmt.Sprintf("%.12x", [32]byte(media.Sum(must(cbor.Marshal(p)))))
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
