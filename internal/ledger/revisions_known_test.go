package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

// A viewer of a replaced master asks for a track that the live revision lacks. The work is counted in allocations.
func TestFindingARetiredTrackTakesOnePassOverTheRevisions(t *testing.T) {
	work := func(revisions int) float64 {
		f := fixture{t: t, Ledger: OpenMemory()}.seeded()
		for number := 1; number <= revisions; number++ {
			f.add(named(media.TitleID("a").At(number), "/old.mp4", fmt.Sprintf("/%d.srt", number)))
		}
		f.add(named(media.TitleID("a").At(revisions+1), "/new.mp4"))
		watched, popularity := named("a", "/old.mp4").Key(media.R720, 0).Title, 0.0
		return testing.AllocsPerRun(1, func() {
			popularity++
			require.Empty(t, f.run(Command{Since: f.Applied(), Edits: []Edit{{ID: "a", Popularity: &popularity}}}).Refused)
			require.NotNil(t, f.find(watched))
		})
	}
	const times = 8
	known.Excess(t, work(16*times)/work(16), 2*times, 2*times*times)
}
