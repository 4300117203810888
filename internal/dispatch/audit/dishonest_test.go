package audit_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

func TestAWorkerThatLiesBetweenItsSamplesIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		worker := start(t, &machine{}, &machine{}, &machine{}).machines[0]
		worker.encode("a")
		time.Sleep(10 * time.Second)
		worker.Made(media.Key{Title: "b", Rendition: media.R720}, media.Sum([]byte("forged")))
		time.Sleep(time.Hour)
		known.Limit(t, "Should NOT be empty", func(t require.TestingT) { require.NotEmpty(t, worker.Erred()) })
	})
}
