//go:build linux

package chaos

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestColdStartsOutlastASilentNodeOfABareMajorityForTenSeconds(t *testing.T) {
	if rig.Simulates(t, TestColdStartsOutlastASilentNodeOfABareMajorityForTenSeconds) {
		return
	}
	c := rig.Up(t, rig.Options{Nodes: 5, BytesScale: rig.PackScale})
	coordinator, _ := c.Coordinator()
	followers := c.Except(coordinator)
	origin, silent, keys := followers[2], followers[3], c.NewTitles(4)
	rig.Kill(followers[:2]...)
	time.Sleep(5 * time.Second)

	c.CutOff(silent)
	cut, served := time.Now(), rig.Saved{}
	for i, key := range keys[:3] {
		time.Sleep(time.Until(cut.Add(time.Duration(i) * 2 * time.Second)))
		require.Equal(t, http.StatusOK, origin.Get("/readyz").Status)
		require.Equal(t, http.StatusOK, origin.Get("/titles/"+string(key.Title.Base())+"/master.m3u8").Status)
		reply := origin.Segment(key).Within(t, rig.ColdLimit)
		served[key] = reply.Unsaved(t)
		require.Equal(t, "2", reply.Header.Get("X-Wick-Copies"))
	}
	require.Equal(t, http.StatusServiceUnavailable, origin.Get("/readyz?for=commands").Status)

	time.Sleep(time.Until(cut.Add(10 * time.Second)))
	origin.Segment(keys[3]).Refused(t)
	require.Equal(t, http.StatusServiceUnavailable, origin.Get("/readyz").Status)

	c.Heal()
	c.Coordinator(coordinator, origin, silent)
	served.ServedBy(origin, silent)
}

// The new member has no vote yet. So it neither enlarges the majority that is needed, nor stands in for a voter.
func TestANodeThatJoinsNeitherEndsPlayInAnOutageNorProlongsIt(t *testing.T) {
	for name, startsAtOnce := range map[string]bool{"it has not started": false, "it is catching up": true} {
		t.Run(name, rig.Simulated(func(t *testing.T) {
			c := rig.Up(t, rig.Options{BytesScale: rig.PackScale})
			coordinator, _ := c.Coordinator()
			dead, silent, keys := c.Except(coordinator)[0], c.Except(coordinator)[1], c.NewTitles(4)
			playOn := func(key media.Key) rig.Reply { return coordinator.Get(rig.Path(key) + "?CMCD=bl%3D20000") }
			for i := range keys {
				keys[i].Index = 10
			}
			join, startNewcomer := c.Join()
			c.Operate(join...)
			dead.Kill()
			time.Sleep(5 * time.Second)
			served := rig.Saved{keys[0]: playOn(keys[0]).Within(t, rig.ColdLimit).Whole(t)}

			c.CutOff(silent)
			cut := time.Now()
			if startsAtOnce {
				startNewcomer()
				c.CutOff(silent)
			}
			served[keys[1]] = playOn(keys[1]).Within(t, rig.ColdLimit).Unsaved(t)
			time.Sleep(time.Until(cut.Add(20 * time.Second)))
			served[keys[2]] = playOn(keys[2]).Within(t, rig.ColdLimit).Unsaved(t)
			time.Sleep(time.Until(cut.Add(31 * time.Second)))
			playOn(keys[3]).Refused(t)

			c.Heal()
			dead.Start()
			if !startsAtOnce {
				startNewcomer()
			}
			c.Coordinator()
			served.ServedBy(c.Nodes...)
		}))
	}
}
