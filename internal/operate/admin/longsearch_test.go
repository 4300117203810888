package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/recovery/backup"
)

// emptyArchive runs a function in place of its listing.
type emptyArchive struct {
	backup.Archive
	list func(context.Context) error
}

func (a emptyArchive) Folders(ctx context.Context) ([]string, error) { return nil, a.list(ctx) }

func TestAReopeningOutlastsItsRequestAndReportsAFailedSearch(t *testing.T) {
	f := newFollower(t)
	f.change(func() { f.history, f.file.Members = member.NewHistory(true), f.file.Members[1:2] })
	request, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	f.handler.Archive = emptyArchive{list: func(ctx context.Context) error {
		hangUp()
		require.NoError(t, ctx.Err())
		return errors.New("no such bucket")
	}}
	recovery := recoveryHandler{decider: f.handler.decider}
	result, err := recovery.reopen(httptest.NewRequestWithContext(request, http.MethodPost, "/", nil))
	require.NoError(t, err)
	require.False(t, f.leader.AwaitsRestore(f.History()))
	require.Contains(t, fmt.Sprint(result), "no such bucket")
}
