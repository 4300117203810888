package source_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/known"
)

func TestHiddenEditOfAFileWithNoDigestIsNeverRead(t *testing.T) {
	p, server := newPath(t), newServer(t)
	early, served := undigested(t, p.name), unread(t, server.url)
	p.patch(edited(unsampled))
	server.putTagged(edited(unsampled), server.tag)
	for _, s := range []*source.Source{open(t, newLibrary(t), early), open(t, newLibrary(t), served)} {
		_, err := readAll(s)
		known.Bug(t, func(t require.TestingT) { require.Error(t, err) })
	}
}

func TestLinkThatIsSwappedInAfterTheImportIsNotFollowed(t *testing.T) {
	inside, outside := newPath(t), newPath(t)
	imported, err := newLibrary(t).Examine(source.Confine(t.Context(), &source.Prefixes{filepath.Dir(inside.name)}), inside.name)
	require.NoError(t, err)
	require.NoError(t, os.Remove(inside.name))
	require.NoError(t, os.Symlink(outside.name, inside.name))
	_, err = readAll(open(t, newLibrary(t), imported.Record()))
	known.Bug(t, func(t require.TestingT) { require.ErrorIs(t, err, source.ErrOutside) })
}
