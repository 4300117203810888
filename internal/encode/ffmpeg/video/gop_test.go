package video

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzOnlySlices(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02\x06x\x00\x00\x00\x02\x65y"))
	f.Add([]byte("\xff\xff\xff\xff\x65"))
	f.Fuzz(func(t *testing.T, picture []byte) {
		kept, err := onlySlices([]byte(string(picture)))
		if err != nil {
			return
		}
		again, err := onlySlices([]byte(string(kept)))
		require.NoError(t, err)
		require.Equal(t, string(kept), string(again))
	})
}
