package encode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func TestAnEncoderThatPanicsAtAPlanFailsOnlyThat(t *testing.T) {
	mux, plan := Mux{StandIn: struct{ Encoder }{}}, &media.Plan{} // each method of that panics
	require.Positive(t, mux.Cost(Part{Plan: plan}).Time(1))
	_, err := mux.Join(plan, media.Key{}, nil)
	require.ErrorContains(t, err, "nil pointer")
}
