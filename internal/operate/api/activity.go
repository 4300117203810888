package api

// Found is the most popular of the titles that match a search.
type Found struct {
	Titles  []Title `json:"titles"`
	Matches int     `json:"matches"`
}

// Jobs lists the segments of a title that are queued or being encoded.
type Jobs struct {
	Jobs []Job `json:"jobs"`
}

// Job is one such segment.
type Job struct {
	Rendition string `json:"rendition"`
	Index     int    `json:"index"`
	Class     string `json:"class" enum:"playback,lookahead,prewarm"`
	Node      string `json:"node,omitempty"` // empty while it is queued
}

// Starts is how long the cluster's recent starts and seeks waited for their first segment.
type Starts struct {
	StartTimes                // over all the steps
	Steps        []StartTimes `json:"steps"` // oldest first
	Step         float64      `json:"step"`  // seconds
	NodesMissing int          `json:"nodes_missing"`
}

// StartTimes describes the starts of some period.
type StartTimes struct {
	Cold Percentiles `json:"cold"`
	Warm Percentiles `json:"warm"`
}

// Percentiles describes some waits, in seconds.
type Percentiles struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
}
