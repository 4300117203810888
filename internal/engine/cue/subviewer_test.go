package cue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/engine/cue"
)

func FuzzSubViewer(f *testing.F) {
	f.Add("[SUBTITLE]\n0:00:01.00,0:00:02.00\n[a][br][br]--> b\n\n0:00:0O.00,0:00:04.00\nc")
	f.Fuzz(func(t *testing.T, text string) {
		for _, c := range cue.ParseSubViewer(text).Cues {
			require.Less(t, c.Start, c.End)
			require.NotRegexp(t, "^$|\n\n|-->", c.Payload)
		}
	})
}
