package media

import (
	"fmt"
	"reflect"
	"strings"
)

// Difference says what keeps another plan from being the same media as this one, or is empty if
// nothing does. Where a source lies, and when it was last touched, make no difference.
func (p *Plan) Difference(other *Plan) string {
	switch {
	case (p.Source == nil) != (other.Source == nil):
		return "whether it has a source"
	case p.Source != nil && !p.Source.SameContent(other.Source):
		return "the content of its source"
	case p.Length() != other.Length():
		return fmt.Sprintf("its duration from %.3f s to %.3f s", p.Length().Seconds(), other.Length().Seconds())
	case p.Build != other.Build:
		return fmt.Sprintf("its encoder from %.80q to %.80q", p.Build, other.Build)
	case !reflect.DeepEqual(p.Relocated(&Source{}), other.Relocated(&Source{})):
		return "its encoder settings"
	}
	return ""
}

// Undigested reports whether a release up to 0.4 imported the plan's source, and nobody has read that whole since.
func (p *Plan) Undigested() bool { return p.Source != nil && p.Source.Digest == nil }

// Relocated is the plan with its source, if it has one, known and found as another is.
func (p *Plan) Relocated(to *Source) Plan {
	moved := *p
	if p.Source != nil {
		source := *to
		source.Recipe = p.Source.Recipe
		moved.Source = &source
	}
	return moved
}

// SameContent compares all that both know of the content.
func (s *Source) SameContent(other *Source) bool { return s.FileID().SameContent(other.FileID()) }

// withoutStamp keeps a fingerprint's first and last parts: the size and the samples' hash.
func withoutStamp(fingerprint string) string {
	size, _, _ := strings.Cut(fingerprint, ",")
	return size + fingerprint[strings.LastIndexByte(fingerprint, ',')+1:]
}
