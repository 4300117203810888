package backup

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// losingFolder is a backup whose reader finds a folder gone.
type losingFolder struct {
	io.Reader
	folder string
}

func (l losingFolder) Read(p []byte) (int, error) {
	_ = os.RemoveAll(l.folder) // the test fails otherwise
	return l.Reader.Read(p)
}

func TestAFaultOfTheDiskIsNotBlamedOnTheBackup(t *testing.T) {
	whole, scratch := newCluster(t, time.Minute, "body").backUp(t), filepath.Join(t.TempDir(), "scratch")
	_, err := Read(losingFolder{bytes.NewReader(whole), filepath.Join(scratch, "staging")}, scratch)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NotContains(t, err.Error(), "not a whole backup")
}
