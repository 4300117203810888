package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/storage/disk/disktest"
)

func TestASegmentThatBothHoldersLostCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, "a", "b")
		c.noEncoder = true
		c.Restart(1, disktest.NewDisk())
		c.Restart(2, disktest.NewDisk())
		c.startAll()
		time.Sleep(time.Second)
		for range 20 { // through several surveys
			require.Equal(t, len(c.segments), c.reported())
			time.Sleep(3 * poll)
		}
	})
}
