package evening_test

import (
	"testing"
	"time"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/evening"
)

func TestAPremiereThatScattersStallsNoViewerOfAnotherTitle(t *testing.T) {
	need.FullRun(t, "its evenings take seconds of CPU")
	stallsOfOthers := func(seeks float64) float64 {
		others := ordinary
		others.CMCD = true
		crowd := others
		crowd.Seeks = seeks
		_, got := outcomes(t, among(24, 3*time.Minute,
			evening.Group{Habit: others, Count: 120, Over: 30 * time.Second, FirstTitle: 1, Titles: 120, Resume: 1},
			evening.Group{Habit: crowd, Count: 120, From: time.Minute, Over: 5 * time.Second, Titles: 1},
		))
		return got[0].Stalls()
	}
	known.Excess(t, stallsOfOthers(2), stallsOfOthers(0)+mostStalls, 0.1)
}

func TestAnElectionLetsNobodyIntoAFullCluster(t *testing.T) {
	need.FullRun(t, "its evenings take seconds of CPU")
	const newcomers = 100
	modest := ordinary
	modest.CMCD, modest.Wants = true, media.R360
	admitted := func(election time.Duration) int {
		c := among(50, 2*time.Minute,
			evening.Group{Habit: modest, Count: 500, Over: time.Minute, Titles: 500},
			evening.Group{Habit: modest, Count: newcomers, From: time.Minute, Over: 15 * time.Second, FirstTitle: 500, Titles: newcomers},
		)
		c.FaultAt = election
		_, got := outcomes(t, c)
		return newcomers - got[1].Arrivals[0]
	}
	known.Excess(t, admitted(time.Minute), admitted(0), 20)
}
