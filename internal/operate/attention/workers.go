package attention

import (
	"fmt"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// workersOutOfService names a few, since workers that were set up alike fail alike.
func workersOutOfService(fleet api.Fleet, all bool) (lines []string) {
	const few = 3
	named := fleet.Examples
	if !all {
		named = named[:min(len(named), few)]
	}
	for _, w := range named {
		lines = append(lines, fmt.Sprintf("Worker %s on %s takes no work: %s", w.ID, w.Host, w.Fault))
	}
	if fleet.OutOfService > len(named) {
		lines = append(lines, fmt.Sprintf("In all, %d workers take no work.", fleet.OutOfService))
	}
	return lines
}
