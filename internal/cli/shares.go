package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// describeShares names the deputies, and says how far the shares differ.
func describeShares(shares []api.Share) string {
	var deputies []string
	var slots []int
	busiest := 0.0
	for _, s := range shares {
		deputies, slots, busiest = append(deputies, s.Deputy), append(slots, s.Slots), max(busiest, s.Busy)
	}
	return fmt.Sprintf("%d, on %s, with %d to %d slots; the busiest queue works %.0f%% of the time",
		len(shares), strings.Join(deputies, " "), slices.Min(slots), slices.Max(slots), 100*busiest)
}
