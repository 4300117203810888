package clusterfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func FuzzAHostAndItsZoneAreAllOfTheText(f *testing.F) {
	for _, text := range []string{"alpha", "alpha@east", "::1@eu-1a", "@", "a@", "@b", "a@b@c", "a@b c"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if host, zone, err := CutZone(text); err == nil {
			require.Equal(t, text, strings.TrimSuffix(host+"@"+zone, "@"))
			require.NotContains(t, host+zone, "@")
		}
	})
}

func TestBothFormsOfInitTakeZones(t *testing.T) {
	byMachine, err := OnMachines([]string{"alpha@east", "beta@west"}, 1, 8400)
	require.NoError(t, err)
	require.Equal(t, []string{"east", "west"}, member.Zones(byMachine))
	byNode, err := OfNodes([]string{"n1=alpha@east", "n2=beta:8400@west"}, 8400)
	require.NoError(t, err)
	require.Equal(t, byMachine, byNode)

	split, err := OfNodes([]string{"n1=alpha:8400@east", "n2=alpha:8402@west"}, 8400)
	require.NoError(t, err)
	file := File{Members: split, Profile: media.StandIn{Burn: 1, BytesScale: 1}}
	require.ErrorContains(t, file.Validate(), "must have one zone")
}
