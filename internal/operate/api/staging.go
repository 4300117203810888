package api

import (
	"context"
)

// StagedNote goes with each new revision that viewers don't get yet.
const StagedNote = `It is staged: see it with "wick sign --preview", and give it to viewers with "wick catalog promote".`

// Promote gives new viewers the staged revisions of titles.
func (c *Client) Promote(ctx context.Context, ids []string) error {
	return PromoteTitles.do(ctx, c, IDs{ids})
}

// Discard deletes the staged revisions of titles.
func (c *Client) Discard(ctx context.Context, ids []string) error {
	return DiscardStaged.do(ctx, c, IDs{ids})
}
