package signing

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/test/seeded"
)

func (c cluster) signFor(subject Subject, now time.Time) string {
	return c.ring().SignWith(Terms{Subject: subject, Signed: DateFor(c.ledger, subject, now)}, "t1", noon.Add(24*time.Hour))
}

func (c cluster) verifier() Verifier {
	verifier, err := c.keys()
	require.NoError(c.t, err)
	return verifier
}

// Each step runs on another node, whose clock differs from the others' by up to clockSlack.
func TestARevocationEndsExactlyTheSubjectsEarlierURLs(t *testing.T) {
	seeded.Check(t, func(draws *rapid.T) {
		c, now := newCluster(t), noon
		revoked := map[string]bool{}
		urls := map[Subject][]string{}
		for range 20 {
			now = now.Add(rapid.SampledFrom([]time.Duration{0, time.Millisecond, time.Second, time.Minute}).Draw(draws, "wait"))
			clock := now.Add(rapid.SampledFrom([]time.Duration{0, clockSlack / 2, clockSlack}).Draw(draws, "error"))
			subject := rapid.SampledFrom([]Subject{"ann", "anne"}).Draw(draws, "subject")
			if rapid.Bool().Draw(draws, "signs") {
				url := c.signFor(subject, clock)
				require.False(draws, revoked[url], "a new URL is one that was revoked")
				urls[subject] = append(urls[subject], url)
			} else {
				c.commit([]ledger.Setting{Revoke(c.ledger, subject, clock)})
				for _, url := range urls[subject] {
					revoked[url] = true
				}
			}
			for _, signed := range urls {
				for _, url := range signed {
					_, _, err := c.verifier().Check(url, clock)
					require.Equal(draws, map[bool]error{true: ErrSubjectRevoked}[revoked[url]], err)
				}
			}
		}
	})
}

func TestOnlyASoundSignatureNamesASubject(t *testing.T) {
	c := newCluster(t)
	url := c.signFor("ann", noon)
	require.Equal(t, Subject("ann"), c.verifier().SubjectOf(url))
	require.Empty(t, c.verifier().SubjectOf(strings.Replace(url, "-forYW5u", "-forYm9i", 1)))
	require.Empty(t, c.verifier().SubjectOf(c.ring().Sign("t1", noon)))
}

func FuzzTermsHaveOneSpelling(f *testing.F) {
	f.Add("v1-preview-720p-min480-low-by0123456789abcdef-at1893499200-forYW5u", "zoë@example.com", uint32(1893499200))
	f.Add("v1-at01-forYW5u", "\xf9\xab\x7e-for-at", uint32(0))
	f.Add("v1-at1-for", "a>>~at~by?", uint32(1))
	f.Fuzz(func(t *testing.T, field, subject string, signed uint32) {
		if terms, ok := parseTerms(field); ok {
			require.Equal(t, field, terms.field())
			require.Equal(t, strings.Contains(field, subjectTerm), terms.Subject.Valid())
		}
		if terms := (Terms{MaxHeight: 720, Subject: Subject(subject), Signed: int64(signed)}); terms.Subject.Valid() {
			read, ok := parseTerms(terms.field())
			require.True(t, ok)
			require.Equal(t, terms, read)
		}
	})
}

func TestAnEdgeGetsTheLatestCutoffsAndAVerifierKeepsThoseOfItsMoment(t *testing.T) {
	seeded.Check(t, func(draws *rapid.T) {
		c, want := newCluster(t), map[SubjectID]int64{}
		var checks []func()
		for range 30 {
			subject, cutoff := Subject(fmt.Sprint(rapid.IntRange(0, 9).Draw(draws, "subject"))), rapid.Int64Range(1, 12).Draw(draws, "cutoff")
			c.commit([]ledger.Setting{subject.Revocation(cutoff)})
			want[subject.ID()] = max(want[subject.ID()], cutoff)

			most, listed, leftOut := rapid.IntRange(0, 10).Draw(draws, "most"), maps.Clone(want), int64(0)
			if surplus := len(want) - most; surplus > 0 {
				leftOut = slices.Sorted(maps.Values(want))[surplus-1]
			}
			maps.DeleteFunc(listed, func(_ SubjectID, cutoff int64) bool { return cutoff <= leftOut })
			verifier := c.verifier()
			checks = append(checks, func() {
				rules := verifier.Rules(noon, most)
				require.Equal(draws, []any{listed, leftOut}, []any{rules.Subjects, rules.CompleteFrom})
			})
		}
		for _, check := range checks {
			check()
		}
	})
}

func TestARevocationHoldsAfterAStartAndAfterASnapshot(t *testing.T) {
	leader, follower := newCluster(t), newCluster(t)
	url := leader.signFor("ann", noon)
	leader.commit([]ledger.Setting{Revoke(leader.ledger, "ann", noon)})
	_, snapshot, err := leader.ledger.Snapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	_, err = follower.ledger.Restore(snapshot)
	require.NoError(t, err)
	started, err := Follow(leader.ledger, 1, func(string) []byte { return []byte("any") })()
	require.NoError(t, err)
	require.True(t, started.Cutoffs.ends(TermsOf(url)))
	require.True(t, follower.verifier().Cutoffs.ends(TermsOf(url)))
}

// BenchmarkRevokeOneMore is what one revocation costs a node's ledger and verifier, and what an edge's rules cost.
func BenchmarkRevokeOneMore(b *testing.B) {
	for _, count := range []int{1000, 100_000, 1_000_000} {
		c := newCluster(b)
		var earlier []ledger.Setting
		for i := range count {
			earlier = append(earlier, Subject(fmt.Sprint(i)).Revocation(noon.Unix()+int64(i)))
			if len(earlier) == 1000 {
				c.commit(earlier)
				earlier = nil
			}
		}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for i := count; b.Loop(); i++ {
				c.commit([]ledger.Setting{Revoke(c.ledger, Subject(fmt.Sprint(i)), noon)})
				c.verifier()
			}
		})
		b.Run(fmt.Sprint("rules/", count), func(b *testing.B) {
			for b.Loop() {
				c.verifier().Rules(noon, 2000)
			}
		})
	}
}
