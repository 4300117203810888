package cue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

func TestACueInARegionKeepsItsPlace(t *testing.T) {
	const file = "WEBVTT\n\nREGION\nid:top\nregionanchor:0%,0%\nviewportanchor:0%,0%\n\n00:01.000 --> 00:02.000 region:top\nEXIT\n"
	served := converted(t, file)
	require.Contains(t, served, "EXIT")
	known.Bug(t, `does not contain "line:"`, func(t require.TestingT) { require.Contains(t, served, "line:") })
}

func TestTransparentWordsAreLeftOut(t *testing.T) {
	served := converted(t, "[Events]\n"+`Dialogue: 0,0:00:01.00,0:00:02.00,Default,,0,0,0,,It was {\alpha&HFF&}the butler`+"\n")
	require.Contains(t, served, "It was")
	known.Bug(t, `should not contain "butler"`, func(t require.TestingT) { require.NotContains(t, served, "butler") })
}
