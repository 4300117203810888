package webhook

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestAStagedMastersFaultBreaksTheTitleOnlyOnceItIsPromoted(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.add("a")
		live, _, err := w.ledger.Title("a")
		require.NoError(t, err)
		w.apply(ledger.Command{
			Titles: []media.Title{{ID: "a~2", Plan: media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})}},
			Edits:  []ledger.Edit{{ID: "a", Held: new(live.Content())}},
		})
		const emptyFault = "\xa0"
		w.set("broken/a~2", []byte(emptyFault))

		titles := newTitles(w.ledger)
		latest := func() fact {
			_, err := titles.refresh()
			require.NoError(t, err)
			return titles.facts.of(subject{Title: "a"})
		}
		require.Equal(t, ready, latest().Type)
		w.edit(ledger.Edit{ID: "a", Held: new(media.TitleID)})
		require.Equal(t, broken, latest().Type)
	})
}
