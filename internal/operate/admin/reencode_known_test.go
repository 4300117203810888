package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAnImportFindsTheCopiesOfAReencodeThatARecoveryLost(t *testing.T) {
	reencode := func(f *follower) []string {
		f.importWith(t, api.Catalog{Replace: true, Reencode: true}, oneFilm)
		return namesOf(f.mustTitle(t, "film").Tracks)
	}
	lost := newFollower(t)
	lost.mustImport(t, oneFilm)
	fork := lost.leader.Applied()
	onDisks := reencode(lost)
	again := reencode(lost.recoversAt(t, fork))
	known.Bug(t, "Not equal", func(t require.TestingT) { require.Equal(t, onDisks, again) })
}
