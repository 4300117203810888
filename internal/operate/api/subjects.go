package api

import "context"

// Subjects names accounts, each as in a SignRequest.
type Subjects struct {
	Subjects []string `json:"subjects"`
}

// RevokedSubjects is the end of some accounts' URLs.
type RevokedSubjects struct {
	// Cutoffs has a Unix time for each subject. A URL that says it was signed before then is refused. It is about a
	// minute ahead, so a service that signs URLs itself dates them no earlier.
	Cutoffs map[string]int64 `json:"cutoffs"`
}

// RevokeSubjects ends the URLs that were signed for some accounts so far.
func (c *Client) RevokeSubjects(ctx context.Context, subjects []string) (RevokedSubjects, error) {
	return RevokeSubjects.call(ctx, c, Subjects{subjects})
}
