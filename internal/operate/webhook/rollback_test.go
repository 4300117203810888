package webhook

import (
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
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

func TestAReceiverIsCorrectedAfterWholeDisksGoBack(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.add("a")
		w.hears(time.Second, "a title.ready")
		notes, settings := maps.Clone(w.notes), append(w.ledger.Settings(statePrefix), w.hook.Setting())
		delete(notes, footprintNote) // which would agree with the snapshot's own ledger
		w.withdrawA(true)
		w.hears(time.Second, "a title.withdrawn withdrawn")
		w.restart(func() {
			w.ledger, w.notes = ledger.OpenMemory(), notes
			w.add("a")
			w.apply(ledger.Command{Settings: settings})
			w.startsCold(1)
		})
		w.hears(time.Minute, "catalog.resync")
	})
}

func (w *world) startsCold(boot member.Boot) {
	var note ledger.Command
	w.ledger.NoteColdStart(&note, boot, false)
	w.apply(note)
}

func TestEachColdStartSinceAHookWasAddedIsToldOnce(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.restart(func() {
			w.startsCold(1)
			w.hook.AddedAfter = 1
			w.apply(ledger.Command{Settings: []ledger.Setting{w.hook.Setting()}})
		})
		w.hears(time.Minute)

		w.answer(http.StatusServiceUnavailable)
		w.restart(func() { w.startsCold(2) })
		w.hears(time.Minute)
		w.restart(func() { w.answer(http.StatusOK) })
		w.hears(time.Minute, "catalog.resync")
		w.restart(func() {})
		w.hears(time.Minute)
		w.startsCold(3)
		w.hears(time.Minute, "catalog.resync")
	})
}
