package api

import "time"

// Backups describes the scheduled backups.
type Backups struct {
	Location string  `json:"location"`
	Every    float64 `json:"every"` // seconds
	// Last is when the newest was made, and Age how many seconds ago. They are absent until there is one.
	Last  time.Time `json:"last,omitzero"`
	Age   float64   `json:"age,omitempty"`
	Bytes int64     `json:"bytes,omitempty"`
	// Failure says at which node the last attempt failed, and why.
	Failure string `json:"failure,omitempty"`
}
