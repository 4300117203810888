package api

import (
	"context"
)

// ProfileDefinition says which tracks the titles of a profile get.
type ProfileDefinition struct {
	Rungs         []string `json:"rungs,omitempty"`          // such as 720p, 144p:100k:15fps or source
	StereoBitrate string   `json:"stereo_bitrate,omitempty"` // such as 64k
	PassAC3       bool     `json:"pass_ac3,omitempty"`       // pass AC-3 and E-AC-3 audio through
	// Prepare names the ladders that idle slots make: h264, av1, both with a comma, or none. The default is h264. Given
	// alone, it changes nothing else of a profile, which may then be "standard".
	Prepare string `json:"prepare,omitempty"`
}

// NamedProfile is a ladder with its name, and the count of its titles.
type NamedProfile struct {
	Name string `json:"name"`
	ProfileDefinition
	Titles int `json:"titles"`
	// Outdated counts those of its titles that still have an earlier definition.
	Outdated int `json:"outdated"`
	// Held names the titles whose live revision has an earlier definition, while another is staged.
	Held []string `json:"held,omitempty"`
}

// Profiles lists the ladders by name.
type Profiles struct {
	Profiles []NamedProfile `json:"profiles"`
}

// Profiles lists all that are defined.
func (c *Client) Profiles(ctx context.Context) (Profiles, error) {
	return ListProfiles.call(ctx, c, None{})
}

// SetProfile defines a profile. It changes no title: see Catalog.Profile.
func (c *Client) SetProfile(ctx context.Context, name string, definition ProfileDefinition) (NamedProfile, error) {
	return SetProfile.at(name).call(ctx, c, definition)
}

// DeleteProfile forgets a definition. Its titles keep their tracks.
func (c *Client) DeleteProfile(ctx context.Context, name string) error {
	return DeleteProfile.at(name).do(ctx, c, None{})
}
