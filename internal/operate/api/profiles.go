package api

import (
	"context"
	"net/http"
	"net/url"
)

// ProfileDefinition says which tracks the titles of a profile get.
type ProfileDefinition struct {
	Rungs         []string `json:"rungs"`                    // such as 720p, 144p:100k:15fps or source
	StereoBitrate string   `json:"stereo_bitrate,omitempty"` // such as 64k
	PassAC3       bool     `json:"pass_ac3,omitempty"`       // and E-AC-3
}

// NamedProfile is a named definition.
type NamedProfile struct {
	Name string `json:"name"`
	ProfileDefinition
	Titles int `json:"titles"`
	// Outdated counts those of its titles that still have an earlier definition.
	Outdated int `json:"outdated"`
}

// Profiles lists them by name.
type Profiles struct {
	Profiles []NamedProfile `json:"profiles"`
}

const profilesPath = "/api/v1/profiles"

// Profiles lists all that are defined.
func (c *Client) Profiles(ctx context.Context) (list Profiles, err error) {
	err = c.Call(ctx, http.MethodGet, profilesPath, nil, &list)
	return list, err
}

// SetProfile defines a profile. It changes no title: see Catalog.Profile.
func (c *Client) SetProfile(ctx context.Context, name string, definition ProfileDefinition) (p NamedProfile, err error) {
	err = c.change(ctx, http.MethodPut, profilesPath+"/"+url.PathEscape(name), definition, &p)
	return p, err
}

// DeleteProfile forgets a definition. Its titles keep their tracks.
func (c *Client) DeleteProfile(ctx context.Context, name string) error {
	return c.change(ctx, http.MethodDelete, profilesPath+"/"+url.PathEscape(name), nil, &struct{}{})
}
