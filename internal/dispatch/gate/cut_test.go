package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestWorkOfAnotherCutStartsOver(t *testing.T) {
	g, first, second := newGate(2), grant(0, 1, ahead(time.Second)), grant(0, 2, ahead(time.Second))
	first.Plan, second.Plan = new(plan), new(plan)
	first.Plan.Source, second.Plan.Source = &media.Source{Fingerprint: "first"}, &media.Source{Fingerprint: "second"}
	g.Encoded(start, obey(t, g, 1, first).Paces[0].Task, []byte("old"))
	g.Effects()

	for _, p := range obey(t, g, 1, second).Paces {
		g.Encoded(start, p.Task, []byte("new"))
	}
	saves := g.Effects().Saves
	require.Len(t, saves, 1)
	require.Equal(t, [][]byte{[]byte("new"), []byte("new")}, saves[0].Parts)
	require.False(t, g.Takes(key(0), first.Plan.Cut()), "a partner's late part")
	require.True(t, g.Takes(key(0), second.Plan.Cut()))
	g.Saved(start, saves[0].Task, ledger.Claim{})
	require.Equal(t, second.Plan.Cut(), g.Effects().Results[0].Cut)
}
