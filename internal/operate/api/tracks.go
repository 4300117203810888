package api

import (
	"context"
	"crypto/rand"
)

// TrackLabels are what a viewer chooses a track by. A field that is left out keeps its value, or the one that the track's file gives.
type TrackLabels struct {
	// A tag such as pt-BR, or und for none; a new track needs one, unless its file has one.
	Language *string `json:"language,omitempty"`
	// Up to 80 characters; if empty, the track is called after its language and role.
	Name    *string `json:"name,omitempty"`
	Role    *string `json:"role,omitempty" enum:"main,dub,commentary,description,captions"`
	Default *bool   `json:"default,omitempty"`
	Forced  *bool   `json:"forced,omitempty"`
}

// NewTrack is a file of subtitles or of audio to add to a title.
type NewTrack struct {
	Source string `json:"source"` // an absolute path or a URL
	TrackLabels
	// Take and Leave have the codes of the tracks that a refusal asked about.
	Take  []string `json:"take,omitempty"`
	Leave []string `json:"leave,omitempty"`
}

// TrackResult is the answer to a change of a title's tracks.
type TrackResult struct {
	ID       string `json:"id"`
	Revision int    `json:"revision"`
	// Unchanged says that the title was as wanted already, so there is no new revision.
	Unchanged bool `json:"unchanged,omitempty"`
	// Affected are the tracks that were added, labelled or removed.
	Affected []Track  `json:"affected"`
	Tracks   []Track  `json:"tracks"` // all that the title has now
	Notes    []string `json:"notes,omitempty"`
}

// AddTrack gives a title the tracks of one more file. It names no place, so that several can be added side by side.
func (c *Client) AddTrack(ctx context.Context, id string, track NewTrack) (result TrackResult, err error) {
	one := *c
	one.idempotencyKey = rand.Text()
	err = one.Call(ctx, AddTrack.Method, AddTrack.at(id).target, track, &result)
	return result, err
}

// SetTrack changes the labels of a track, which is named by its rendition or by its language.
func (c *Client) SetTrack(ctx context.Context, id, track string, labels TrackLabels) (TrackResult, error) {
	return SetTrack.at(id, track).call(ctx, c, labels)
}

// RemoveTrack takes a track out of a title for new viewers.
func (c *Client) RemoveTrack(ctx context.Context, id, track string) (TrackResult, error) {
	return RemoveTrack.at(id, track).call(ctx, c, None{})
}
