package api

import "context"

// MaxPruned is the most titles that one request to prune may name.
const MaxPruned = 2000

// PruneRequest names the titles to prune.
type PruneRequest struct {
	IDs []string `json:"ids"`
	// Idle, such as `90d`, keeps those that have neither expired nor been idle for so long. They lose only the quick
	// tracks that a prepared ladder has replaced.
	Idle string `json:"idle,omitempty"`
	// DryRun changes nothing, and makes no trial encodes.
	DryRun bool `json:"dry_run,omitempty"`
}

// Pruned says what a request to prune did.
type Pruned struct {
	// Examined is how many of the ids it came to, which is at least one. Send the rest again.
	Examined   int           `json:"examined"`
	Titles     []PrunedTitle `json:"titles,omitempty"`
	PassedOver []PassedOver  `json:"passed_over,omitempty"`
}

// PrunedTitle is a title that has lost copies.
type PrunedTitle struct {
	ID        string `json:"id"`
	Segments  int    `json:"segments"`
	Bytes     int64  `json:"bytes"`                // of all copies
	OnlyQuick bool   `json:"only_quick,omitempty"` // only the tracks that a prepared ladder has replaced
}

// PassedOver is a title that keeps its copies, since it is not safe or not wanted to drop them.
type PassedOver struct {
	ID     string `json:"id"`
	Reason string `json:"reason"`
}

// Prune drops titles' copies, and keeps their hashes.
func (c *Client) Prune(ctx context.Context, request PruneRequest) (Pruned, error) {
	return PruneTitles.call(ctx, c, request)
}
