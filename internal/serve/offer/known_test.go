package offer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/offer/offertest"
)

// Shaka takes the first track that has two channels, before it looks for the default.
func TestTheDefaultSoundIsListedFirst(t *testing.T) {
	plan := offertest.Film([]media.Track{{Language: "en"}, {Language: "en"}, {Language: "fr", Role: media.Dub, Default: true}}, nil)
	o, err := offer.Of(&media.Title{Plan: *plan}, offertest.Encoder{}, 0)
	require.NoError(t, err)
	known.Bug(t, `actual *: "en"`, func(t require.TestingT) { require.Equal(t, "fr", o.Sound[0].Language) })
}
