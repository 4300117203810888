package settings

import (
	"slices"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// Describe lists every setting, with where its value comes from and the members' flags.
func (a *Acting) Describe() (list []api.Setting) {
	for _, d := range All {
		s := api.Setting{Name: string(d.Name), Value: spell(a.values[d.Name]), From: api.FromDefault}
		for _, n := range a.flags {
			value := spell(n.valueOf(d))
			at := slices.IndexFunc(s.Flags, func(f api.Flag) bool { return slices.Equal(f.Value, value) })
			if at < 0 {
				at, s.Flags = len(s.Flags), append(s.Flags, api.Flag{Value: value, Default: n.Flags[d.Name] == ""})
			}
			s.Flags[at].Nodes = append(s.Flags[at].Nodes, n.node.String())
		}
		if len(s.Flags) == 1 && s.Flags[0].Default {
			s.Flags = nil
		}
		if a.isDecided(d.Name) {
			s.From = api.FromCluster
		} else if s.Flags != nil {
			s.From = api.FromFlags
		}
		s.Strictest = s.From == api.FromFlags && opposites[d.Name] != ""
		list = append(list, s)
	}
	return list
}

// spell gives what an operator would type.
func spell(v Value) []string {
	if v == None {
		return []string{string(None)}
	}
	return v.Items()
}

// isDecided reports whether the cluster has the value of a setting, or has turned its opposite on.
func (a *Acting) isDecided(name Name) bool {
	return a.cluster[name] != "" || a.cluster[opposites[name]] == On
}
