package backup

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/ledger"
)

func TestARestoreAddsOnlyTheProfilesThatTheClusterLacks(t *testing.T) {
	profile := func(name, definition string) ledger.Setting {
		return ledger.Setting{Name: ledger.ProfilePrefix + name, Value: []byte(definition)}
	}
	lost := empty().must(t, ledger.Command{Settings: []ledger.Setting{profile("cinema", "old"), profile("mobile", "old")}})
	c := empty().must(t, ledger.Command{Settings: []ledger.Setting{profile("mobile", "new")}})
	c.merge(t, lost.backUp(t), keyOf(1))
	assert.ElementsMatch(t, []ledger.Setting{profile("cinema", "old"), profile("mobile", "new")}, c.Settings(ledger.ProfilePrefix))
}
