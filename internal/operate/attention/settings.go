package attention

import (
	"fmt"
	"strings"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// FlagTroubles names the flags on which the members differ, and those that don't act.
func FlagTroubles(settings []api.Setting, all bool) (lines []string) {
	for _, s := range settings {
		acts := strings.Join(s.Value, " ")
		switch overruled := s.Overruled(); {
		case s.From == api.FromFlags && len(s.Flags) > 1:
			outcome := "Each goes by its own"
			if s.Strictest {
				outcome = "It is " + acts + " for all"
			}
			lines = append(lines, fmt.Sprintf(`The nodes differ on --%s: %s. %s, until "wick config set %[1]s".`, s.Name, describeFlags(s.Flags, all), outcome))
		case len(overruled) > 0:
			lines = append(lines, fmt.Sprintf("The flag --%s is overruled, since the cluster has it %s: %s. Drop it at the next start.", s.Name, acts, describeFlags(overruled, all)))
		}
	}
	return lines
}

func describeFlags(flags []api.Flag, all bool) string {
	var groups []string
	for _, f := range flags {
		groups = append(groups, strings.Join(f.Value, " ")+" at "+Names(f.Nodes, all))
	}
	return strings.Join(groups, "; ")
}
