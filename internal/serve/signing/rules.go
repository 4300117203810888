package signing

import "time"

// Rules is a Verifier as deploy/edge/grants.js reads it. Times are Unix seconds.
type Rules struct {
	Keys   []RuleKey         `json:"keys"`
	Tokens map[TokenID]int64 `json:"tokens"`
	// Subjects has only the latest cutoffs, since every server of a CDN fetches the rules again and again.
	Subjects map[SubjectID]int64 `json:"subjects"`
	// CompleteFrom is the latest cutoff that was left out. An edge asks a node about a URL that is dated earlier.
	CompleteFrom int64 `json:"complete_from"`
}

// RuleKey is a key that works.
type RuleKey struct {
	ID      KeyID  `json:"id"`
	Secret  []byte `json:"secret"`
	Retires int64  `json:"retires"` // 0 for a current key
}

// Rules describes the verifier, with at most so many subjects.
func (v Verifier) Rules(now time.Time, subjects int) Rules {
	rules := Rules{Keys: []RuleKey{}, Tokens: map[TokenID]int64{}}
	for _, key := range v.Live(now) {
		if key.ID != localKey {
			rules.Keys = append(rules.Keys, RuleKey{key.ID, key.Secret, max(0, key.Retires.Unix())})
		}
	}
	for id, end := range v.TokenEnds {
		rules.Tokens[id] = end.Unix()
	}
	rules.Subjects, rules.CompleteFrom = v.Cutoffs.latest(subjects)
	return rules
}
