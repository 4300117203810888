package api

import (
	"context"
	"slices"
)

// Settings lists the settings of "wick config".
type Settings struct {
	Settings []Setting `json:"settings"`
}

// Where a setting's value comes from.
const (
	FromCluster = "cluster"
	FromFlags   = "flags"
	FromDefault = "default"
)

// Setting is one setting, as it acts on the node that answers.
type Setting struct {
	Name  string   `json:"name"`
	Value []string `json:"value"` // as it would be set: a list's items, or one word such as on or none
	From  string   `json:"from"`  // cluster, flags or default
	// Flags groups the members by the flag that they last started with. It is absent if none had one.
	Flags []Flag `json:"flags,omitempty"`
	// Strictest says that the strictest of those flags acts on every node. Otherwise each node goes by its own.
	Strictest bool `json:"strictest,omitempty"`
}

// Flag is one value of a flag, and the nodes that have it.
type Flag struct {
	Value   []string `json:"value"`
	Default bool     `json:"default,omitempty"`
	Nodes   []string `json:"nodes"`
}

// Overruled lists the flags that were given, and don't act.
func (s Setting) Overruled() []Flag {
	if s.From != FromCluster && !s.Strictest {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.Flags), func(f Flag) bool { return f.Default || slices.Equal(f.Value, s.Value) })
}

// SettingRequest gives a setting a value for the whole cluster.
type SettingRequest struct {
	Value []string `json:"value"` // a list's items, or one word such as on or none
}

// Settings lists them all.
func (c *Client) Settings(ctx context.Context) (Settings, error) {
	return ListSettings.call(ctx, c, None{})
}

// SetSetting returns once a change of access holds on every node.
func (c *Client) SetSetting(ctx context.Context, name string, value ...string) (Settings, error) {
	return SetSetting.at(name).call(ctx, c, SettingRequest{value})
}

// UnsetSetting has the nodes go by their flags again.
func (c *Client) UnsetSetting(ctx context.Context, name string) (Settings, error) {
	return UnsetSetting.at(name).call(ctx, c, None{})
}
