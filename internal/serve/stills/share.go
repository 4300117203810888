package stills

// A node may lack a source's mount or a title's encoder. A still has the same bytes on every node, so one that
// fails here is asked of other members.

import (
	"context"
	"errors"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

const makePath = "/v8/stills/make"

type request struct {
	Track     media.TitleID   `cbor:"1,keyasint"`
	Plan      media.Plan      `cbor:"2,keyasint"`
	Rendition media.Rendition `cbor:"3,keyasint"`
	Variant   media.Variant   `cbor:"4,keyasint"`
	Order     order           `cbor:"5,keyasint"`
}

// Share has the nodes make stills for each other. It calls unread with each track whose still only another could make.
// Call it before the first request.
func (m *Maker) Share(nodes *rendezvous.Nodes, unread func(media.TitleID)) {
	m.nodes, m.unread = nodes, unread
	peer.HandleCall(nodes.Net, makePath, func(ctx context.Context, _ member.ID, req request) ([]byte, error) {
		return m.makeHere(ctx, Rung{&media.Title{ID: req.Track, Plan: req.Plan}, req.Rendition, req.Variant}, req.Order)
	})
}

// makeAnywhere gives this node's error if the others fail too.
func (m *Maker) makeAnywhere(ctx context.Context, r Rung, o order) ([]byte, error) {
	still, err := m.makeHere(ctx, r, o)
	if err == nil || m.nodes == nil || errors.Is(err, encode.ErrNoStills) {
		return still, err
	}
	req := request{r.Track.ID, r.Track.Plan, r.Rendition, r.Variant, o}
	for _, node := range m.nodes.Substitutes() {
		if ctx.Err() == nil && m.nodes.Call(ctx, node, makePath, req, &still) == nil {
			m.unread(r.Track.ID)
			return still, nil
		}
	}
	return nil, err
}
