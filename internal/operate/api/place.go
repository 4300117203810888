package api

import (
	"context"
	"errors"
	"net/http"
)

// PlaceHeader names a Place with a change, which then undoes nothing that was decided after that place.
const PlaceHeader = "Wick-Place"

// Place is a point in the order of the cluster's decisions. It is empty until an upgrade from 0.3 is finished.
type Place struct {
	Place string `json:"place"`
}

// Placed gives a client for one decision, with all its steps and repeats.
func (c *Client) Placed(ctx context.Context) (*Client, error) {
	if !c.InOrder || c.place != "" {
		return c, nil
	}
	var taken Place
	err := c.Call(ctx, http.MethodPost, "/api/v1/place", nil, &taken)
	// An older node has no such route. Any other fault of the request is the change's too, which explains it better.
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status/100 == 4 {
		err = nil
	}
	one := *c
	one.place = taken.Place
	return &one, err
}

// lacksPlace reports whether Placed got none, so that a repeat would be a new decision.
func (c *Client) lacksPlace() bool { return c.InOrder && c.place == "" }

// change is Call for a decision.
func (c *Client) change(ctx context.Context, method, path string, request, reply any) error {
	c, err := c.Placed(ctx)
	if err != nil {
		return err
	}
	return c.Call(ctx, method, path, request, reply)
}
