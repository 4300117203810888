//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

// preparingPause is the time between two runs on a cluster that prepares ladders. The lookahead of the first ends in it.
const preparingPause = 2 * time.Second

// prepare has the titles of --preparing made, from some number on, and lets that work fill the slots.
func (c *cluster) prepare(ctx context.Context, first int) error {
	if *preparing == 0 {
		return nil
	}
	for i := range *preparing {
		c.prepared = append(c.prepared, fmt.Sprint("t", first+i))
	}
	if err := api.New(c.Nodes[0].URL, c.Token).WarmPrepared(ctx, c.prepared); err != nil {
		return err
	}
	sleep.For(ctx, 3*preparingPause)
	return ctx.Err()
}

// checkPreparing says how busy each cluster that prepares still is, since the figures mean nothing if it has finished.
func checkPreparing(ctx context.Context, systems []system) error {
	for i, s := range systems {
		if c, ok := s.(*cluster); ok && c.prepared != nil {
			before, beforeErr := c.cpu()
			sleep.For(ctx, time.Second)
			after, afterErr := c.cpu()
			if err := errors.Join(beforeErr, afterErr); err != nil {
				return err
			}
			fmt.Printf("  %d: preparing still takes %.1f cores\n", i+1, after-before)
		}
	}
	return nil
}
