package api

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
)

// ReadsHeader comes with every reply of the API from version 3, and gives the highest cluster version that the node reads.
const ReadsHeader = "Wick-Reads"

// Require fails if the node does not read a cluster version. It goes before any call of which an
// older node would pass over a part, and report success all the same.
func (c *Client) Require(ctx context.Context, version int) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, c.server+"/api/v1/catalog/deletions", nil) // which came with version 2
	if err != nil {
		return err
	}
	if version <= 2 { // any reply has the header, but only one past the token shows whether the path exists
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	reads, _ := strconv.Atoi(resp.Header.Get(ReadsHeader))
	if resp.StatusCode != http.StatusNotFound {
		reads = max(reads, 2)
	}
	if reads < version {
		return fmt.Errorf("%s runs an older wick, which would pass over a part of this: upgrade it, or name another node", c.server)
	}
	return nil
}
