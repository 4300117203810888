package api

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
)

const (
	// PlaceHeader comes with the answer to every read. A change that names it undoes nothing that was decided since.
	PlaceHeader = "Wick-Place"
	// IdempotencyHeader names a change, so that a repeat of it gets the first answer.
	IdempotencyHeader = "Idempotency-Key"
)

// Place is a point in the order of the cluster's decisions.
type Place struct {
	Place string `json:"place"`
}

// ErrOvertaken is the refusal of a change that lost to a decision after its place.
var ErrOvertaken = &Error{
	Status:  http.StatusPreconditionFailed,
	Message: "another change was decided after this one was asked for, and stands: look again, and repeat this one if it is still wanted",
}

// Overtaken is ErrOvertaken, with the titles of which the change lost something.
func Overtaken[ID ~string](ids []ID) *Error {
	const maxListed, maxNamed = 10_000, 10
	refusal := new(*ErrOvertaken)
	if len(ids) == 0 {
		return refusal
	}
	for _, id := range ids[:min(len(ids), maxListed)] {
		refusal.Titles = append(refusal.Titles, string(id))
	}
	names := strings.Join(refusal.Titles[:min(len(ids), maxNamed)], ", ")
	if len(ids) > maxNamed {
		names += fmt.Sprintf(" and %d more", len(ids)-maxNamed)
	}
	refusal.Message = fmt.Sprintf("a later decision about %s stands, and only the rest of this change was made: look again, and repeat it if it is still wanted", names)
	return refusal
}

// Placed gives a client whose changes undo nothing that is decided from now on. Without it, each change takes its own place.
func (c *Client) Placed(ctx context.Context) (*Client, error) {
	if c.place != "" {
		return c, nil
	}
	taken, err := TakePlace.call(ctx, c, None{})
	// A fault of this request, such as its token, is the change's too, which explains it better.
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status/100 == 4 {
		err = nil
	}
	placed := *c
	placed.place = taken.Place
	return &placed, err
}

// CatchUp returns once the client's node has applied all that was decided before the call, as it must to give a place.
func (c *Client) CatchUp(ctx context.Context) error {
	unplaced := *c
	unplaced.place = ""
	_, err := unplaced.Placed(ctx)
	return err
}

// forChange gives a client for one change and its repeats.
func (c *Client) forChange(ctx context.Context) (*Client, error) {
	placed, err := c.Placed(ctx)
	one := *placed
	one.idempotencyKey = rand.Text()
	return &one, err
}
