package source_test

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/source"
)

func TestALeadInOnAShareIsReadSeveralBlocksAtOnce(t *testing.T) {
	const latency, blocks = 10 * time.Millisecond, 10
	record := examine(t, newPath(t).location())
	synctest.Test(t, func(t *testing.T) {
		l := libraryWith(t, source.Config{OpenFile: func(name string) (source.File, error) {
			time.Sleep(latency)
			return os.Open(name)
		}})
		requireContent(t, open(t, l, record)) // from then on, the library knows each block's sum
		for told, want := range map[int64]time.Duration{0: blocks * latency, int64(len(content)): 4 * latency} {
			s, began := open(t, l, record), time.Now()
			s.Prefetch(0, told)
			requireContent(t, s)
			require.Equal(t, want, time.Since(began))
		}
	})
}
