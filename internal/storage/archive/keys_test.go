package archive

import (
	"errors"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
)

func TestKeysThatComeLateReachTheArchive(t *testing.T) {
	var connected *minio.Client
	failure := errors.New("the node has no keys")
	a := New(Config{Connect: func() (*minio.Client, error) { return connected, failure }, Net: peertest.New(t, 1).Net(1)})
	_, err := a.client()
	require.ErrorIs(t, err, failure)

	connected, failure = new(minio.Client), nil
	client, err := a.client()
	require.NoError(t, err)
	require.Same(t, connected, client)
}
