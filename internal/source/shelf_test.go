//go:build unix

package source_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/source"
)

func TestAHungDiskHoldsUpNeitherAnImportNorARead(t *testing.T) {
	p, folders := newPath(t), t.TempDir()
	require.NoError(t, os.Truncate(p.name, 130*mib)) // several blocks to an extent
	record := examine(t, p.name)
	for name, use := range map[string]func(*source.Library, *source.Source) error{
		"import": func(l *source.Library, _ *source.Source) error {
			s, err := l.Examine(t.Context(), p.name)
			if err == nil {
				s.Close()
			}
			return err
		},
		"read": func(_ *source.Library, s *source.Source) error {
			_, err := s.ReadAt(make([]byte, 1), 100*mib)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			sums := filepath.Join(folders, name) // its own, since the other library may yet finish its write
			require.NoError(t, os.Mkdir(sums, 0o700))
			hung := filepath.Join(sums, source.SumsName(&record))
			require.NoError(t, syscall.Mkfifo(hung, 0o600)) // whoever opens it waits for the other end
			defer func() {
				thaw, err := os.OpenFile(hung, os.O_RDWR, 0)
				require.NoError(t, err)
				defer thaw.Close()
				require.NoError(t, os.Remove(hung))
			}()
			l, ended := libraryWith(t, source.Config{Sums: sums}), make(chan error, 1)
			s := open(t, l, record)
			go func() { ended <- use(l, s) }()
			select {
			case err := <-ended:
				require.NoError(t, err)
			case <-time.After(30 * time.Second):
				t.Error("it waits for the disk")
			}
		})
	}
}
