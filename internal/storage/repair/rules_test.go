package repair

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/seeded"
)

func TestOneLiveNodeCountsEachShortSegment(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		const nodes = 6
		var view clusterView
		for id := member.ID(1); id <= nodes; id++ {
			state := rapid.SampledFrom([]string{"up", "up", "draining", "away", "gone", "removed"}).Draw(t, id.String())
			if id == 3 {
				state = "up"
			}
			switch state {
			case "removed":
				continue
			case "draining":
				view.draining.Add(id)
				view.up.Add(id)
			case "up":
				view.up.Add(id)
			case "away":
				view.away.Add(id)
			}
			view.members = append(view.members, member.Member{ID: id, Host: fmt.Sprint(id % 2)})
		}
		holders := rapid.Permutation([]member.ID{1, 2, 3, 4, 5, 6}).Draw(t, "holders")[:2]
		damaged := rapid.SampledFrom([]member.ID{member.None, holders[0]}).Draw(t, "damaged")

		var sound, counted int
		var actions []action
		for id := member.ID(1); id <= nodes; id++ {
			view.self = id
			if !view.up.Has(id) {
				continue
			}
			isHolder := id == holders[0] || id == holders[1]
			has := isHolder && id != damaged
			d := view.judge(media.Key{}, holders, has)
			if has {
				sound++
			}
			if d.lost {
				counted++
			}
			actions = append(actions, d.action)
		}
		if !view.up.Has(holders[0]) || !view.up.Has(holders[1]) {
			counted++ // by the keeper
		}
		require.Equal(t, min(1, 2-sound), counted)
		waiting := view.away.Has(holders[0]) || view.away.Has(holders[1])
		if sound == 0 && !waiting {
			require.Contains(t, actions, reencode)
		} else {
			require.NotContains(t, actions, reencode)
		}
		if waiting {
			require.NotContains(t, actions, replace)
		}
	})
}
