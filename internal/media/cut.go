package media

import "github.com/cespare/xxhash/v2"

// Cut names the file that some work is made from, while that could still be replaced by a successor: a
// file that differs, but only where nothing is saved yet. It is zero once a digest has settled the bytes.
type Cut uint64

// Cut is that of work which is begun under this plan.
func (p *Plan) Cut() Cut {
	if p.Source == nil || p.Source.Digest != nil {
		return 0
	}
	return p.Source.cut()
}

// Takes reports whether work of a cut belongs to this plan.
func (p *Plan) Takes(cut Cut) bool { return cut == 0 || p.Source != nil && p.Source.cut() == cut }

func (s *Source) cut() Cut { return Cut(xxhash.Sum64String(s.Fingerprint) | 1) }
