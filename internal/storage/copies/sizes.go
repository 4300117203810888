package copies

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	sizesPath = "/copies/v1/sizes"
	checkPath = "/copies/v1/check"

	checksAtOnce = 4
)

// Sizes asks a node which of these copies are on its disk, and gives zero for the others.
func (s *Service) Sizes(ctx context.Context, node member.ID, of []disk.Copy) (sizes []uint32, err error) {
	names := make([]string, len(of))
	for i, c := range of {
		names[i] = c.String()
	}
	if node == s.cfg.Self {
		return s.serveSizes(ctx, node, names)
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	err = s.cfg.Net.Call(ctx, node, sizesPath, names, &sizes)
	if err == nil && len(sizes) != len(of) {
		err = errors.New("a list of sizes has the wrong length")
	}
	return sizes, err
}

func (s *Service) serveSizes(_ context.Context, _ member.ID, names []string) ([]uint32, error) {
	sizes := make([]uint32, len(names))
	for i, name := range names {
		c, err := disk.ParseCopy(name)
		if err == nil && !s.damage.has(c) {
			sizes[i], err = s.cfg.Store.Size(c)
		}
		if err != nil && !errors.Is(err, disk.ErrMissing) {
			return nil, err
		}
	}
	return sizes, nil
}

// CheckedSizes is Sizes, but the node reads each copy from its disk, and gives zero for one that has
// the wrong hash.
func (s *Service) CheckedSizes(ctx context.Context, node member.ID, of []disk.Copy) ([]uint32, error) {
	sizes := make([]uint32, len(of))
	group, checking := errgroup.WithContext(ctx)
	group.SetLimit(checksAtOnce)
	for i, c := range of {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(checking, 2*giveUpAfter)
			defer cancel()
			return s.cfg.Net.Call(ctx, node, checkPath, c.String(), &sizes[i])
		})
	}
	return sizes, group.Wait()
}

func (s *Service) serveCheck(ctx context.Context, _ member.ID, name string) (uint32, error) {
	c, err := disk.ParseCopy(name)
	if err != nil {
		return 0, err
	}
	size, _ := s.Check(ctx, c) // which remembers the damage
	return uint32(size), nil
}
