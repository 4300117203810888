//go:build linux

package faults_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// Two nodes lose each other while the third reaches both. No node is cut off from the majority, so the
// promised times hold on each of them from the first instant.
func TestPartialPartition(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]int{"with the coordinator": 0, "between followers": 1} {
		t.Run(name, func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Up(t, rig.Options{})
			c.Unbundle(nil)
			audience := c.Watch()
			coordinator, _ := c.Coordinator()
			pair := append([]*rig.Node{coordinator}, c.Except(coordinator)...)[first:][:2]
			third := c.Except(pair...)[0]
			saved, cold := c.Save(24, third), c.NewTitles(12)
			warm := saved.Keys()

			c.Mute(pair[:1], pair[1:])
			c.Mute(pair[1:], pair[:1])
			var warmReplies, coldReplies []<-chan rig.Reply
			for turn := range len(cold) / 2 {
				coldReplies = slices.Concat(coldReplies, rig.BeginAll(cold[2*turn:][:2], pair...))
				warmReplies = slices.Concat(warmReplies, rig.BeginAll(warm[4*turn:][:4], pair...))
				time.Sleep(faultLength / 10)
			}
			for i, reply := range warmReplies {
				require.Equal(t, saved[warm[i]], (<-reply).Within(t, rig.WarmLimit).Whole(t))
			}
			for _, reply := range coldReplies {
				(<-reply).Within(t, rig.ColdLimit).Whole(t)
			}

			c.Heal()
			audience.Judge()
		})
	}
}
