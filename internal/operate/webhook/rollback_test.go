package webhook

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func (w *world) restart(meanwhile func()) {
	w.stop()
	w.hears(time.Second)
	meanwhile()
	w.start(w.config())
}

func TestATitleThatTheLedgersLostIsToldAsWithdrawn(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.add("a", "b")
		w.hears(time.Second, "a title.ready", "b title.ready")
		w.restart(func() {
			w.ledger = ledger.OpenMemory()
			w.add("a")
		})
		w.hears(time.Minute)
		w.apply(ledger.Command{Settings: []ledger.Setting{w.hook.Setting()}}) // as a restore does
		w.hears(time.Minute, "a title.ready", "b title.withdrawn lost")
		w.restart(func() {})
		w.hears(time.Minute)
		w.add("b")
		w.hears(time.Minute, "b title.ready")
	})
}

func TestAFolderThatWasPutBackFromACopyTellsEveryTitleAgain(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.add("a")
		_, first := w.after(time.Second)
		w.restart(func() { w.copies++ })
		heard, second := w.after(time.Minute)
		require.Equal(t, []string{"a title.ready"}, heard)
		require.NotEqual(t, first, second)
		w.restart(func() {})
		w.hears(time.Minute)
	})
}

func TestATornLineOfTheNoteNamesNoTitle(t *testing.T) {
	require.Equal(t, []media.TitleID{"a", "b"}, idsIn([]byte(" \nb\nhar \na\nb\n\x00\x00\nligh")))
}
