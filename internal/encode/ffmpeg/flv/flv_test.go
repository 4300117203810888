package flv

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func tag(kind, millis byte, body ...byte) []byte {
	return slices.Concat([]byte{kind, 0, 0, byte(len(body)), 0, 0, millis, 0, 0, 0, 0}, body, make([]byte, 4))
}

var (
	config = []byte{1, 100, 0, 30, 0xff, 0xe1, 0, 4, 0x67, 100, 0, 30, 1, 0, 2, 0x68, 0xee}
	stream = slices.Concat(
		[]byte("FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00"),
		tag(18, 0, 'x'),
		tag(videoTag, 0, append([]byte{0x17, 0, 0, 0, 0}, config...)...),
		tag(videoTag, 10, 0x17, 1, 0, 0, 0, 'I'),
		tag(videoTag, 43, 0x27, 1, 0, 0, 0, 'P'),
		tag(audioTag, 0, 0xaf, 1, 'A'),
		tag(videoTag, 43, 0x17, endOfSequence, 0, 0, 0))
)

func collect(data []byte) (packets []Packet, _ error) {
	for packet, err := range Packets(bytes.NewReader(data)) {
		if err != nil {
			return packets, err
		}
		packets = append(packets, packet)
	}
	return packets, nil
}

func TestPackets(t *testing.T) {
	packets, err := collect(stream)
	require.NoError(t, err)
	require.Equal(t, []Packet{
		{Data: config, Config: true, Key: true},
		{Data: []byte("I"), Key: true},
		{Data: []byte("P")},
		{Data: []byte("A"), Key: true},
	}, packets)

	_, err = collect(stream[:len(stream)-1])
	require.ErrorIs(t, err, errMalformed)

	sps, pps, err := ParameterSets(config)
	require.NoError(t, err)
	require.Equal(t, [][]byte{{0x67, 100, 0, 30}, {0x68, 0xee}}, [][]byte{sps, pps})
}

func FuzzPackets(f *testing.F) {
	f.Add(stream)
	f.Fuzz(func(t *testing.T, data []byte) {
		packets, _ := collect(data)
		for _, p := range packets {
			require.True(t, bytes.Contains(data, p.Data))
			if sps, pps, err := ParameterSets(p.Data); err == nil {
				require.Less(t, len(sps)+len(pps), len(p.Data))
			}
		}
	})
}
