package renew

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestEachFlawIsNamedOnceUpToALimit(t *testing.T) {
	r := alone(t, New(), Config{}, titleOf("film", media.Source{Location: "/film.mp4", Fingerprint: "f", Recipe: []byte{0}}))
	for _, flaw := range []string{"at 1s", "at 9s", "at 1s"} {
		r.markFlawed(t.Context(), Fault{Title: "film", Reason: flaw})
	}
	require.Equal(t, "at 1s; at 9s", Flaws(r.cfg.Ledger, "film"))
	for n := range 200 {
		r.markFlawed(t.Context(), Fault{Title: "film", Reason: fmt.Sprintf("at %dm", n)})
	}
	require.Less(t, len(Flaws(r.cfg.Ledger, "film")), mostFlawBytes+20)
}

func TestFlawsThatTwoNodesFindAtOnceAreBothNamed(t *testing.T) {
	r := alone(t, New(), Config{}, titleOf("film", media.Source{Location: "/film.mp4", Fingerprint: "f", Recipe: []byte{0}}))
	overtaken := New()
	overtaken.cfg = r.cfg
	overtaken.cfg.Commit = func(ctx context.Context, c ledger.Command) (*ledger.Result, error) {
		r.markFlawed(ctx, Fault{Title: "film", Reason: "at 1s"})
		return r.cfg.Commit(ctx, c)
	}
	overtaken.markFlawed(t.Context(), Fault{Title: "film", Reason: "at 9s"})
	require.ElementsMatch(t, []string{"at 1s", "at 9s"}, strings.Split(Flaws(r.cfg.Ledger, "film"), "; "))
}

func TestAWorkerCanNotFillTheLedgerWithFlaws(t *testing.T) {
	r := alone(t, New(), Config{}, titleOf("film", media.Source{Location: "/film.mp4", Fingerprint: "f", Recipe: []byte{0}}))
	r.markFlawed(t.Context(), Fault{Title: "unknown", Reason: "at 1s"})
	require.Empty(t, r.cfg.Ledger.Settings(flawedPrefix))
	r.markFlawed(t.Context(), Fault{Title: "film", Reason: strings.Repeat("x", 1<<16)})
	require.Len(t, Flaws(r.cfg.Ledger, "film"), mostFlawBytes)
}
