package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func TestAClaimAndASuccessorNeverCross(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		clip := sourced("clip", "/a.mp4", "first")
		clip.Plan.Source.Digest = nil
		f.must(Command{Titles: []media.Title{clip}})
		next := clip.Plan.Relocated(&media.Source{Location: "/a.mp4", Fingerprint: "second"})
		under := func(plan *media.Plan, index uint32) Claim {
			c := claim(media.Key{Title: "clip", Index: index}, "bytes", 1, 2)
			c.Cut = plan.Cut()
			return c
		}
		succeed := func(compared uint32) Command {
			return Command{Relocate: []Relocation{{ID: "clip", To: *next.Source}}, IfSaved: []Tally{{ID: "clip", Saved: compared}}}
		}

		require.Equal(t, []Verdict{Accepted, Moved}, f.claim(under(&clip.Plan, 0), under(&next, 1)))
		require.Equal(t, Unmet, f.run(succeed(0)).Refused, "a segment was saved that the proof did not see")
		require.Equal(t, []Verdict{Accepted}, f.run(succeed(1)).Relocated)
		require.Equal(t, []Verdict{Moved, Accepted}, f.claim(under(&clip.Plan, 1), under(&next, 1)))
	})
}
