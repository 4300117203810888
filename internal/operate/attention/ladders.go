package attention

import (
	"fmt"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// shortLadders says how many new viewers get a short ladder and why, unless they are under one in a hundred.
func shortLadders(c api.Cluster) string {
	var tops []string
	short := 0
	for _, r := range media.Ladder[:len(media.Ladder)-1] {
		if n := c.Ladders[r.String()]; n > 0 {
			short, tops = short+n, append(tops, fmt.Sprintf("%d up to %s", n, r))
		}
	}
	all := short + c.Ladders[media.R1080.String()]
	if short == 0 || 100*short < all {
		return ""
	}
	counts := fmt.Sprintf("%d of the last minute's %d (%s)", short, all, strings.Join(tops, ", "))
	if 2*c.TooCostly >= short {
		return fmt.Sprintf("Even idle, these nodes can't encode some titles' higher renditions as fast as they play, so their viewers get a short ladder: %s. "+
			"Give each node more slots, or save those titles first with \"wick warm ID\".", counts)
	}
	return fmt.Sprintf("Slots are short, so viewers of titles that are neither saved nor shared get a short ladder: %s.", counts)
}
