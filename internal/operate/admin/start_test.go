package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	firstCatalogue  = "id,duration,name\na,8,First\n"
	secondCatalogue = "id,duration,name\na,8,Second\n"
)

// startsWith imports as a machine does that has no note of its own, and gives the name that title "a" then has.
func (f *follower) startsWith(t *testing.T, csv string) string {
	_, err := f.client.Import(t.Context(), api.Catalog{CSV: []byte(csv), Start: csv, KeepRestrictions: true, SkipBad: true}, nil)
	require.NoError(t, err)
	return f.mustTitle(t, "a").Name
}

func (f *follower) renames(t *testing.T) { f.decides(t, ledger.Edit{ID: "a", Name: new("Later")}) }

func TestAnUnchangedCatalogueKeepsValuesOnAMachineThatHasNoNoteOfIt(t *testing.T) {
	f := newFollower(t)
	require.Equal(t, "First", f.startsWith(t, firstCatalogue))
	f.renames(t)
	require.Equal(t, "Later", f.startsWith(t, firstCatalogue))

	recovered := f.successor(t, 1)
	_, err := recovered.client.Restore(t.Context(), f.backUp(t))
	require.NoError(t, err)
	require.Equal(t, "Later", recovered.startsWith(t, firstCatalogue))

	require.Equal(t, "Second", f.startsWith(t, secondCatalogue))
	require.Equal(t, "First", f.startsWith(t, firstCatalogue))
	for range 2 {
		f.renames(t)
		require.Equal(t, "Second", f.startsWith(t, secondCatalogue+"b,never,Bad\n"), "it has not gone in whole")
	}
}

func TestARestartThatSetsNoValueHidesNoReturnFromAFaultyCatalogue(t *testing.T) {
	f := newFollower(t)
	require.Equal(t, "First", f.startsWith(t, firstCatalogue))
	require.Equal(t, "Second", f.startsWith(t, secondCatalogue+"b,never,Bad\n"))
	unchanged := api.Catalog{CSV: []byte(firstCatalogue), Start: firstCatalogue, KeepRestrictions: true, KeepValues: true}
	_, err := f.client.Import(t.Context(), unchanged, nil) // by another machine, which has a note of its own
	require.NoError(t, err)
	require.Equal(t, "First", f.startsWith(t, firstCatalogue))
}

func TestAnUnchangedCatalogueKeepsValuesAtTheFirstStartAfterAnUpgrade(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, firstCatalogue) // as 0.3 started
	f.renames(t)
	name := f.startsWith(t, firstCatalogue)
	known.Bug(t, func(t require.TestingT) { require.Equal(t, "Later", name) })
}
