package peer

import "slices"

// Succession is an authority's word that another follows it. By that, a worker that has missed a rotation
// of the secret learns whom to trust, from anyone at all.
type Succession struct {
	From      Authority `json:"from"`
	To        Authority `json:"to"`
	Signature []byte    `json:"signature"`
}

func successorStatement(next Authority) string { return "succeeded by " + next.String() }

// Endorse gives the Signature of a succession.
func (s Secret) Endorse(next Authority) []byte { return s.Sign(successorStatement(next)) }

// IsGenuine reports whether From has signed it.
func (s Succession) IsGenuine() bool { return s.From.Signed(successorStatement(s.To), s.Signature) }

// WithSuccessors adds to some trusted authorities those that follow them. The successions come in any order.
func WithSuccessors(trusted []Authority, successions []Succession) []Authority {
	trusted = slices.Clone(trusted)
	for i := 0; i < len(trusted); i++ { // it grows meanwhile
		for _, s := range successions {
			if s.From == trusted[i] && !slices.Contains(trusted, s.To) && s.IsGenuine() {
				trusted = append(trusted, s.To)
			}
		}
	}
	return trusted
}
