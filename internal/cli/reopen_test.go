package cli

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/survey"
)

// longSearch is a node that takes hours to search its archive, and fails at the last folder.
type longSearch struct{}

func (longSearch) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(7 * time.Hour)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"unsearched":"no such bucket"}`))}, nil
}

func TestARecoveryWithNoBackupWaitsOutALongSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &survey.Node{Client: api.New("http://node.invalid", "")}
		node.Client.HTTP.Transport = longSearch{}
		var out strings.Builder
		cmd := recoverCommand()
		cmd.SetContext(t.Context())
		cmd.SetOut(&out)
		r := &recovery{cmd: cmd, noBackup: true, found: new(survey.Survey)}
		require.NoError(t, r.finish(t.Context(), node, ""))
		require.Contains(t, out.String(), "no such bucket")
		require.Contains(t, out.String(), "serves again")
	})
}
