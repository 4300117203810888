package api

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
)

// TrackLabels are what a viewer chooses a track by. A nil field keeps its value, or the one that the track's file gives.
type TrackLabels struct {
	Language *string `json:"language,omitempty"` // a BCP 47 tag, a code of three letters, or a language's name
	Name     *string `json:"name,omitempty"`
	Role     *string `json:"role,omitempty"` // main, dub, commentary, description or captions
	Default  *bool   `json:"default,omitempty"`
	Forced   *bool   `json:"forced,omitempty"`
}

// NewTrack is a file of subtitles or of audio to add to a title.
type NewTrack struct {
	Source string `json:"source"` // an absolute path or a URL
	TrackLabels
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

func tracksPath(id string) string { return titlePath(id) + "/tracks" }

// AddTrack gives a title the tracks of one more file. It names no place, so that several can be added side by side.
func (c *Client) AddTrack(ctx context.Context, id string, track NewTrack) (result TrackResult, err error) {
	one := *c
	one.idempotencyKey = rand.Text()
	err = one.Call(ctx, http.MethodPost, tracksPath(id), track, &result)
	return result, err
}

// SetTrack changes the labels of a track, which is named by its rendition or by its language.
func (c *Client) SetTrack(ctx context.Context, id, track string, labels TrackLabels) (result TrackResult, err error) {
	err = c.change(ctx, http.MethodPatch, tracksPath(id)+"/"+url.PathEscape(track), labels, &result)
	return result, err
}

// RemoveTrack takes a track out of a title for new viewers.
func (c *Client) RemoveTrack(ctx context.Context, id, track string) (result TrackResult, err error) {
	err = c.change(ctx, http.MethodDelete, tracksPath(id)+"/"+url.PathEscape(track), nil, &result)
	return result, err
}
