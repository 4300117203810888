package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// Stamp is quick to take, and changes whenever an import of the location could give something
// else: when the file changes, or one of its sidecars comes, goes or changes.
func (l *Library) Stamp(ctx context.Context, location string) (string, error) {
	f, err := l.find(ctx, location)
	if err != nil {
		return "", err
	}
	if !f.marked() {
		return "", errors.New("its store does not say when it changes")
	}
	k, err := l.newKnown(f.record(nil))
	if err != nil {
		return "", err
	}
	s := l.newSource(ctx, k, newCache(privateBlocks))
	defer s.Close()
	companions, err := s.Companions()
	stamp := fmt.Sprintln(f.String(), hashMark(f.version), f.version.id)
	for _, sidecar := range slices.Concat(companions.Subtitles.Own, companions.Audio.Own) {
		var head piece
		if at, err := l.storeAt(Beside(location, sidecar.Name), f.within); err == nil {
			head, _ = fetch(ctx, at, 0, 1) // one that can't be read has no version until it can
		}
		stamp += fmt.Sprintln(sidecar.Name, head.size, hashMark(head.version))
	}
	return stamp, err
}
