package cli

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
)

func TestOneVideoIsACatalogueOfOne(t *testing.T) {
	rowOf := func(in catalogInput, err error) catalog.Row {
		require.NoError(t, err)
		rows, err := catalog.Parse(bytes.NewReader(in.CSV))
		require.NoError(t, err)
		require.Len(t, rows, 1)
		return rows[0]
	}
	for _, location := range []string{"films/My Film.mp4", "s3://masters/My Film.mp4", "https://masters.example/My%20Film.mp4?sig=secret"} {
		row := rowOf(readCatalog(t.Context(), location, nil, false, nil))
		require.Equal(t, "my-film", string(row.ID), location)
		require.True(t, row.Listed, "nobody chose its id, so a known film gets no second title")
		require.True(t, row.Source == location || filepath.IsAbs(row.Source), row.Source)
	}
	row := rowOf(readVideo("/films/v2.mp4", "harbour"))
	require.Equal(t, catalog.Row{Line: 2, ID: "harbour", Source: "/films/v2.mp4"}, row)
	_, err := readVideo("titles.csv", "harbour")
	require.ErrorContains(t, err, "--title is for one video file")
}
