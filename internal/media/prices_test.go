package media_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

const rungPrices = "360p=1.5, 480p=1.7,720p=2.1,1080p=3"

func TestABadPriceListIsRefused(t *testing.T) {
	for _, entry := range []string{"", "360p=0", "audio=-1", "audio=NaN", "lead-in=61", "scatter=2", "4k=9", "audio"} {
		_, err := media.ParsePriceList(rungPrices + "," + entry)
		assert.Error(t, err, entry)
	}
}

func FuzzAPriceListReadsAsItPrints(f *testing.F) {
	f.Add(rungPrices + ",audio=0.14,lead-in=1,scatter=0.3")
	f.Fuzz(func(t *testing.T, text string) {
		list, err := media.ParsePriceList(text)
		if err != nil {
			return
		}
		again, err := media.ParsePriceList(list.String())
		require.NoError(t, err)
		assert.Equal(t, list, again)
	})
}
