package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressInALogRepeatsNoLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		bar := newProgress(&log, "sources")
		for _, done := range []int{0, 0, 1, 1, 2, 2} {
			bar.show(done, 2)
			time.Sleep(lineEvery)
		}
		require.Equal(t, "0 of 2 sources\n1 of 2 sources\n2 of 2 sources\n", log.String())
	})
}
