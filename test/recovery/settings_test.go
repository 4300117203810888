//go:build linux

package recovery

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger/merge/mergetest"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// The oracle takes a setting that gives access for a title that is opened and withdrawn.
const setting, site = "allow-origin", "https://player.example"

func (s *story) maybeConfigure() {
	switch s.settingRandom.IntN(8) {
	case 0, 1:
		s.operator("config", "set", setting, site)
		s.knows = s.knows.Decide(mergetest.Open, setting, 0)
	case 2:
		s.operator("config", "set", setting, "none")
		s.knows = s.knows.Decide(mergetest.Withdraw, setting, 0)
	case 3:
		s.operator("config", "unset", setting)
		s.knows = s.knows.Decide(mergetest.Withdraw, setting, 0)
	}
}

// checkSettings requires the latest value that a ledger, a disk or a restored backup has kept, or else the stricter.
func (s *story) checkSettings(n *rig.Node) {
	s.t.Helper()
	list, err := n.API.Settings(s.t.Context())
	require.NoError(s.t, err)
	want := "none"
	if s.knows.Stands(mergetest.Open, setting) && !s.knows.Closed(setting) {
		want = site
	}
	at := slices.IndexFunc(list.Settings, func(s api.Setting) bool { return s.Name == setting })
	require.Equal(s.t, []string{want}, list.Settings[at].Value, "%s at %s", setting, n.ID)
}
