package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNoPlaceIsGuessedBelowAFolderWithNoLetter(t *testing.T) {
	row := Row{Source: "/lib/#/a/film.mp4", OtherPaths: "z/film.mp4"}
	row.ID, row.Name = "a-film", "film"
	namings := row.Namings()
	assert.Len(t, namings, 3)
	for _, n := range namings {
		assert.Equal(t, row.Source, n.Source, n.Path)
	}
}
