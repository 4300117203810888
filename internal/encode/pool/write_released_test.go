//go:build manual

package pool_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// TestWriteTheNewestRecipesDigests records what TestReleasedTitlesKeepTheirBytes holds the newest recipe to.
// It imports the same files as the recipe before. Never write those of a released recipe again.
func TestWriteTheNewestRecipesDigests(t *testing.T) {
	output := fmt.Sprintf("testdata/recipe%d.json", recipe.Version)
	require.NoFileExists(t, output, "if its recipe is not released yet, delete it first")
	var earlier map[string]*released
	require.NoError(t, json.Unmarshal(contents(t, fmt.Sprintf("testdata/recipe%d.json", recipe.Version-1)), &earlier))

	prepared := map[string]recipe.Preparation{
		"testdata/telecine.ts": {Start: 250 * time.Millisecond},
		"testdata/sounds.mkv":  {Loudness: -16},
	}
	e := newEncoder(t)
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(earlier)) {
		path, err := filepath.Abs(name)
		require.NoError(t, err)
		plan, _, err := e.ProbeWith(t.Context(), path, recipe.Options{Preparation: prepared[name]})
		require.NoError(t, err)
		title := released{Plan: plan, Digests: digests(t, e, &plan)}
		title.Plan.Source = &media.Source{Recipe: plan.Source.Recipe}
		text, err := json.Marshal(title)
		require.NoError(t, err)
		lines = append(lines, fmt.Sprintf("%q: %s", name, text))
	}
	require.NoError(t, os.WriteFile(output, []byte("{\n"+strings.Join(lines, ",\n")+"\n}\n"), 0o644))
}
