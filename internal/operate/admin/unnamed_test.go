package admin

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// Such an order could outlast a return to snapshots, or hit a revision that a backup has on air.
func TestNoRequestDeletesRevisionsThatTheLedgerCannotName(t *testing.T) {
	for _, how := range []api.Catalog{{Replace: true}, {Stage: true}} {
		f := newFollower(t)
		f.mustImport(t, "id,duration\na,8\n")
		f.importWith(t, how, "id,duration\na,12\n")
		assert.Error(t, f.client.Delete(t.Context(), []string{"a~lost"}))
		assert.Zero(t, f.leader.Deletions())
	}
}
