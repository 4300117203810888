//go:build linux && manual

package faults_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/test/rig"
)

// These are the experiments of journal/unsaved-bytes.md. New viewers are rightly refused in them, which the checker
// would count, so they judge only what became of those who were watching.

func TestWatchersOfFullDisks(t *testing.T) {
	c := rig.Up(t, fiveNodes)
	disk := c.ShareDisk("2G")
	watchThrough(t, c, func() func() { return disk.Fill(30 << 20) })
}

func TestWatchersOfABareMajorityThatStutters(t *testing.T) {
	c := rig.Up(t, fiveNodes)
	coordinator, _ := c.Coordinator()
	followers := c.Except(coordinator)
	watchThrough(t, c, func() func() {
		rig.Kill(followers[:2]...)
		time.Sleep(3 * time.Second)
		return followers[2].SlowCPU(200*time.Millisecond, 4*time.Second)
	})
}

func watchThrough(t *testing.T, c *rig.Cluster, strike func() (mend func())) {
	audience := c.Watch("--viewers", "100", "--session", "60s", "--seeks", "0")
	time.Sleep(25 * time.Second)
	mend := strike()
	time.Sleep(45 * time.Second)
	rec := audience.Stop()
	mend()

	var all record.Viewing
	for _, v := range rec.Viewing {
		all.Add(v)
	}
	var refused int64
	for _, w := range rec.Waits {
		refused += w.RefusedLater
	}
	t.Logf("RESULT watched %v and stalled %v; %d segments after the first, %d of them unsaved; %d refusals of those watching",
		all.Watched, all.Stalled, all.Later, len(rec.Unsaved), refused)
	assert.Zero(t, refused)
	assert.Zero(t, check.Record(rec, check.Options{}).Of(check.SavedForever).Violations)
}
