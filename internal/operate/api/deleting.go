package api

import (
	"context"
)

// Deleting is what is left of deleted titles.
type Deleting struct {
	Revisions int      `json:"revisions"`
	Nodes     []string `json:"nodes"`             // those that may still have copies
	Archive   bool     `json:"archive,omitempty"` // the archive may still have copies
	// Working is false once all is erased but the Remains.
	Working bool       `json:"working,omitempty"`
	Remains []Leftover `json:"remains,omitempty"`
	// Lost is given only at /catalog/deletions. The other fields say nothing of these folders, since no wait would end.
	Lost []LostFolder `json:"lost_folders,omitempty"`
	// LostRevisionsAt names the nodes and the archive's folders that have a revision of the `title` which a recovery lost.
	LostRevisionsAt []string `json:"lost_revisions_at,omitempty"`
}

// LostFolder is a node's folder that is out of the cluster's reach, and has copies of deleted titles if it still exists.
type LostFolder struct {
	Node string `json:"node"`
	// Revisions is left out if it may be any that was deleted.
	Revisions []string `json:"revisions,omitempty"`
	Reason    string   `json:"reason"`
}

// Leftover is what could not be erased from one folder of the archive.
type Leftover struct {
	Folder string `json:"folder"`
	// Revisions is left out if it may be any that was deleted.
	Revisions []string `json:"revisions,omitempty"`
	Objects   int      `json:"objects"` // those that were seen, with their old versions
	Reason    string   `json:"reason"`
}

// Deletions asks what is left of deleted titles.
func (c *Client) Deletions(ctx context.Context) (Deleting, error) {
	return GetDeletions.call(ctx, c, None{})
}

// LostRevisionsAt asks where a title has revisions that a recovery lost.
func (c *Client) LostRevisionsAt(ctx context.Context, title string) ([]string, error) {
	left, err := GetDeletions.with("title", title).call(ctx, c, None{})
	return left.LostRevisionsAt, err
}

// ForgetLostFolders gives the operator's word that a node's lost folders no longer exist.
func (c *Client) ForgetLostFolders(ctx context.Context, id string) error {
	return ForgetLostFolders.at(id).do(ctx, c, None{})
}
