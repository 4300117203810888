package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

func TestALostFileIsWrittenAgainForMachinesThatDiffer(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wick.cluster")
	_, err := execute("init", "alpha", "beta", "delta", "delta", "--ids", "n1,n2,n4,n5", "--cluster", path)
	known.Bug(t, "is listed twice", func(t require.TestingT) { require.NoError(t, err) })
}
