package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	maxReceipt = 256
	// leastAhead is the size below which a part's own request costs more time than it saves.
	leastAhead = 32 << 10
)

func (s *Client) put(ctx context.Context, to member.ID, c disk.Copy, body []byte, p media.Priority) (receipt saved.Receipt, err error) {
	if to == s.cfg.Self {
		return s.cfg.Own.Hold(ctx, c, body, p)
	}
	sentTo, _ := s.sentAhead.Load(c.Key)
	if sentTo == to {
		receipt, err = s.putAt(ctx, to, transfer.Path(transfer.JoinRoute, c, transfer.ModeOf(p)), nil)
		if _, refused := errors.AsType[*peer.RemoteError](err); !refused {
			return receipt, err
		}
	}
	return s.putAt(ctx, to, transfer.Path(transfer.Route, c, transfer.ModeOf(p)), body)
}

func (s *Client) putAt(ctx context.Context, to member.ID, path string, body []byte) (receipt saved.Receipt, err error) {
	resp, err := s.cfg.Net.Do(ctx, to, http.MethodPut, path, body)
	if err != nil {
		return receipt, err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusGone {
		return receipt, transfer.ErrDeleted
	}
	if resp.StatusCode != http.StatusOK {
		return receipt, peer.ResponseError(to, resp)
	}
	reply, err := io.ReadAll(io.LimitReader(resp.Body, maxReceipt))
	if err == nil {
		err = codec.Unmarshal(reply, &receipt)
	}
	return receipt, err
}

// SendAhead starts to send a part to the node that is likely to get a copy of the segment.
// output must not be modified afterwards.
func (s *Client) SendAhead(to member.ID, key media.Key, part int, output []byte) {
	if to == s.cfg.Self {
		s.cfg.Own.KeepPart(key, part, output)
		return
	}
	if len(output) < leastAhead {
		return
	}
	s.sentAhead.Store(key, to)
	time.AfterFunc(transfer.AheadLife, func() { s.sentAhead.Delete(key) })
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, transfer.AheadLife)
		defer cancel()
		_ = s.LeavePart(ctx, to, key, part, output) // the save then sends the whole copy
	}()
}

// LeavePart gives a part to another node, which keeps it for transfer.AheadLife.
func (s *Client) LeavePart(ctx context.Context, at member.ID, key media.Key, part int, output []byte) error {
	_, err := s.exchangePart(ctx, at, http.MethodPut, key, part, output)
	return err
}

// CollectPart waits for a part to be left at another node, and returns it.
func (s *Client) CollectPart(ctx context.Context, from member.ID, key media.Key, part int) ([]byte, error) {
	return s.exchangePart(ctx, from, http.MethodGet, key, part, nil)
}

func (s *Client) exchangePart(ctx context.Context, node member.ID, method string, key media.Key, part int, body []byte) ([]byte, error) {
	path := transfer.Path(transfer.AheadRoute, disk.Copy{Key: key}, strconv.Itoa(part))
	resp, err := s.cfg.Net.Do(ctx, node, method, path, body)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, peer.ResponseError(node, resp)
	}
	return io.ReadAll(io.LimitReader(resp.Body, disk.MaxSegment))
}
