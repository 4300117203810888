package api

import (
	"context"
	"time"
)

// ReadLease says how long a node goes on answering after it last reached a majority.
type ReadLease struct {
	Length float64 `json:"length"` // seconds
}

// ReadLease asks for the length of the nodes' read leases.
func (c *Client) ReadLease(ctx context.Context) (time.Duration, error) {
	lease, err := GetReadLease.call(ctx, c, None{})
	return time.Duration(lease.Length * float64(time.Second)), err
}

// SetReadLease changes that length. It returns once no node holds a longer lease.
func (c *Client) SetReadLease(ctx context.Context, length time.Duration) error {
	return SetReadLease.do(ctx, c, ReadLease{Length: length.Seconds()})
}
