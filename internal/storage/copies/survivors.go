package copies

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A survivor is a copy whose record was lost with its ledger. It must get its record back before its segment is
// saved again, perhaps with other bytes than viewers and caches already have.
//
// So a node that has survivors keeps a setting in the ledger. It holds the version of the catalogue for which the
// node has recorded all that it can. New saves wait while any live node's setting is behind the catalogue.

const survivorsPoll = 10 * time.Millisecond

// SurvivorsSetting says that this node has recorded its survivors for so many versions of the
// catalogue. With none left, it deletes the setting.
func (s *Service) SurvivorsSetting(left bool, through uint64) ledger.Setting {
	setting := ledger.Setting{Name: ledger.SurvivorsPrefix + s.cfg.Self.String()}
	if left {
		setting.Value = binary.AppendUvarint(nil, through)
	}
	return setting
}

// History is the history that this node's ledger belongs to.
func (s *Service) History() member.History { return s.cfg.History() }

// Announced says that the ledger knows what survivors this node has from before the given history.
func (s *Service) Announced(h member.History) { s.announced.Store(&h) }

// BeginRecording says that saves wait for this node until end is called.
func (s *Service) BeginRecording() (end func()) {
	s.recording.Store(new(time.Now()))
	return func() { s.recording.Store(nil) }
}

// BeforeSaves has each save call look, which may find an earlier copy elsewhere and record it.
func (s *Service) BeforeSaves(look func(context.Context, media.Key)) { s.beforeSave.Store(&look) }

// recorder gives a live node that may still record a survivor, or None.
func (s *Service) recorder() member.ID {
	history := s.announced.Load()
	announced := history != nil && *history == s.History()
	if !announced && s.Ready() && len(s.Provenance.Survivors()) > 0 {
		return s.cfg.Self
	}
	version := s.cfg.Ledger.CatalogVersion()
	for _, setting := range s.cfg.Ledger.Settings(ledger.SurvivorsPrefix) {
		id, err := member.ParseID(strings.TrimPrefix(setting.Name, ledger.SurvivorsPrefix))
		if through, _ := binary.Uvarint(setting.Value); err == nil && through < version && s.up(id) {
			return id
		}
	}
	return member.None
}

// AwaitRecorders gives the live nodes up to a minute to record the copies that outlived their ledger. The archive has
// those segments too. Were it listed first, they would be recorded as evicted, and leave the disks.
func (s *Service) AwaitRecorders(ctx context.Context) {
	for began := time.Now(); s.recorder() != member.None && time.Since(began) < time.Minute; {
		if !sleep.For(ctx, survivorsPoll) {
			return
		}
	}
}

// awaitSurvivors returns once no live node can have an earlier copy of the segment to record.
func (s *Service) awaitSurvivors(ctx context.Context, key media.Key) error {
	if look := s.beforeSave.Load(); look != nil {
		(*look)(ctx, key)
	}
	for id := s.recorder(); id != member.None; id = s.recorder() {
		if _, saved, err := s.cfg.Ledger.Record(key); saved || err != nil {
			return err
		}
		if !sleep.For(ctx, survivorsPoll) {
			return fmt.Errorf("save %s: %s is still recording copies that outlived their ledger", key, id)
		}
	}
	return nil
}

const lostPath = "/v8/copies/lost"

// HoldersOfLost lists the nodes that have stored tracks of a title which the ledger does not know.
func (s *Service) HoldersOfLost(ctx context.Context, title media.TitleID) (nodes []member.ID, err error) {
	for _, node := range s.cfg.Net.Members() {
		if s.cfg.Ledger.AwaitedTitles(node.ID) == "" {
			continue
		}
		var holds bool
		if node.ID == s.cfg.Self {
			holds, err = s.serveLost(ctx, node.ID, title)
		} else {
			err = s.cfg.Net.Call(ctx, node.ID, lostPath, title, &holds)
		}
		if err != nil {
			return nil, fmt.Errorf("ask %s: %w", node.ID, err)
		}
		if holds {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes, nil
}

func (s *Service) serveLost(_ context.Context, _ member.ID, title media.TitleID) (bool, error) {
	return slices.ContainsFunc(s.Provenance.Survivors(), func(name media.TitleID) bool {
		return name.Base() == title && s.cfg.Ledger.HasLost(name)
	}), nil
}
