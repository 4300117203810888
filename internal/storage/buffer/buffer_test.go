package buffer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/test/seeded"
)

func TestHeldBytesNeverChange(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		type holding struct {
			*Buffer
			want []byte
		}
		var held []holding
		for turn := range 40 {
			at := rapid.IntRange(0, len(held)).Draw(t, "at")
			switch {
			case at == len(held):
				size := rapid.IntRange(leastReused-2, 3*leastReused/2).Draw(t, "size")
				h := holding{New(size), bytes.Repeat([]byte{byte(turn)}, size)}
				require.Len(t, h.Bytes(), size)
				require.LessOrEqual(t, cap(h.Bytes()), size*5/4)
				copy(h.Bytes(), h.want)
				held = append(held, h)
			case rapid.IntRange(0, 2).Draw(t, "share") == 0:
				held = append(held, holding{held[at].Share(), held[at].want})
			default:
				held[at].Release()
				held = append(held[:at], held[at+1:]...)
			}
			for _, h := range held {
				require.True(t, bytes.Equal(h.want, h.Bytes()))
			}
		}
	})
}

func TestAUseAfterTheLastReleaseIsCaught(t *testing.T) {
	b := New(leastReused)
	b.Release()
	require.Empty(t, b.Bytes())
	require.Panics(t, b.Release)
	require.Panics(t, func() { b.Share() })
}
