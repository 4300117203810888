package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"token": "secret", "names": ["cms"]}`)
	}))
	defer node.Close()
	remote := " --token admin --server " + node.URL
	for command, advice := range map[string]string{
		"--help": "", "help sign": "", "catalog": "", "version": "", "--version": "", "completion bash": "",
		"token create cms" + remote:                     "wick token revoke cms",
		"webhook add cms https://cms.example/" + remote: "wick webhook remove cms",
		"sign film" + remote:                            "",
		"token list" + remote:                           "",
		"catalog withdraw film" + remote:                "was carried out",
	} {
		run := func(out io.Writer) error {
			return Run(t.Context(), operatingSystem{}, strings.Fields(command), http.NoBody, out, io.Discard)
		}
		require.NoError(t, run(io.Discard), command)
		err := run(fullDisk{})
		assert.ErrorIs(t, err, syscall.ENOSPC, command)
		assert.ErrorContains(t, err, advice, command)
	}
}
