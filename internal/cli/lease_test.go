package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryListedTakedownIsACommand(t *testing.T) {
	for _, path := range takedowns {
		cmd, _, err := rootCommand().Find(strings.Fields(path))
		require.NoError(t, err)
		require.Equal(t, "wick "+path, cmd.CommandPath())
	}
}
