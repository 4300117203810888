package source_test

import (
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

func TestHiddenEditOfALargeFileIsNeverReadBeforeItsSumsAre(t *testing.T) {
	_, err := unsummed(t, &renewer{}).ReadAt(make([]byte, 1), unsampled)
	known.Bug(t, func(t require.TestingT) { require.Error(t, err) })
}
