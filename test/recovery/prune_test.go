//go:build linux

package recovery

import (
	"path"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// maybePrune goes just before a backup or a disaster, since the next check has every film saved again. Pruning decides
// nothing, so the oracle does not hear of it. It gives the hashes that the ledger has kept.
func (s *story) maybePrune() map[media.Key]string {
	n, hashes := s.Nodes[0], map[media.Key]string{}
	for _, title := range titles {
		films := s.revisions(n, title)
		if s.pruneRandom.IntN(2) == 0 || len(films) == 0 {
			continue
		}
		s.run(n, "catalog", "prune", title, "--yes")
		for i, f := range s.films {
			if f.path == "" || !slices.Contains(films, i+1) {
				continue
			}
			key := media.Key{Title: media.TitleID(path.Base(path.Dir(path.Dir(f.path)))), Rendition: media.R360}
			if said := s.record(key); said.SHA256 != "" { // a disaster may have lost it, while the title was closed
				require.True(s.t, said.Pruned, key)
				hashes[key] = f.digest
			}
		}
	}
	s.checkHashes(hashes)
	return hashes
}

// checkHashes requires that the ledger has each hash, unless its film is deleted.
func (s *story) checkHashes(hashes map[media.Key]string) {
	for key, digest := range hashes {
		at := slices.IndexFunc(s.films, func(f film) bool { return f.digest == digest })
		if slices.Contains(s.knows.Films(s.films[at].title), at+1) {
			require.Equal(s.t, digest, s.record(key).SHA256, key)
		}
	}
}

func (s *story) record(key media.Key) api.Segment {
	patient := *s.Nodes[0].API
	patient.Patience = rig.Patience
	said, err := patient.Segment(s.t.Context(), string(key.Title), key.Rendition.String(), 0)
	require.NoError(s.t, err, key)
	return said
}
