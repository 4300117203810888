package attention

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAShortLadderOnIdleSlotsIsPutDownToItsTitle(t *testing.T) {
	c := api.Cluster{Ladders: map[string]int{"480p": 1}}
	assert.Contains(t, shortLadders(c), "Slots are short")
	c.TooCostly = 1
	assert.Regexp(t, `^Even idle, .*1 up to 480p.*wick warm`, shortLadders(c))
}
