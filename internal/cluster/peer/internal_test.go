package peer

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// star returns a hub, n1, and the other nodes.
func star(t testing.TB, others int) (*Network, []*Network) {
	secret := NewSecret()
	var nets []*Network
	var members []member.Member
	for i := range others + 1 {
		n, err := Listen(Config{Credential: secret.Issue(member.ID(i + 1)), Listen: "127.0.0.1:0"})
		require.NoError(t, err)
		t.Cleanup(func() { n.Close() })
		nets, members = append(nets, n), append(members, member.Member{ID: n.self, PeerAddr: n.Addr()})
	}
	for _, n := range nets {
		n.SetMembers(members)
	}
	return nets[0], nets[1:]
}

// ping sends every node a message, and waits until all have it. It expects no answer, so no probe follows.
func ping(hub *Network, others []*Network) {
	arrived := make(chan struct{})
	for _, n := range others {
		n.Handle(Raft, func(member.ID, []byte) { arrived <- struct{}{} })
		hub.send(n.self, Raft, nil, 0, 0)
	}
	for range others {
		<-arrived
	}
}

func TestIdleStreamsAreClosedSpareOnesLast(t *testing.T) {
	hub, others := star(t, spareStreams+8)
	awaitStreams := func(want int) {
		require.Eventually(t, func() bool { return len(hub.streams()) == want }, 10*time.Second, time.Millisecond)
	}
	ping(hub, others)
	hub.checkIdle()
	awaitStreams(len(others))
	hub.checkIdle()
	awaitStreams(spareStreams)
	for range maxIdleChecks {
		hub.checkIdle()
	}
	awaitStreams(0)
	ping(hub, others)
}

func TestAMessageThatRacesTheRetirementOfItsStreamArrives(t *testing.T) {
	hub, others := star(t, 1)
	arrived := make(chan []byte, 1)
	hub.Handle(Raft, func(_ member.ID, msg []byte) { arrived <- msg })
	for i := range byte(200) {
		retired := hub.streams()
		for _, s := range retired {
			go s.retire()
		}
		time.Sleep(time.Duration(i%4) * 30 * time.Microsecond)
		others[0].Send(hub.self, Raft, []byte{i})
		select {
		case got := <-arrived:
			require.Equal(t, []byte{i}, got)
		case <-time.After(10 * time.Second):
			require.FailNow(t, "lost", "message %d", i)
		}
		require.Eventually(t, func() bool {
			return !slices.ContainsFunc(hub.streams(), func(s *stream) bool { return slices.Contains(retired, s) })
		}, 10*time.Second, 100*time.Microsecond)
	}
}

func TestASecretSurvivesItsFileButNotALog(t *testing.T) {
	secret := NewSecret()
	text, err := json.Marshal(secret)
	require.NoError(t, err)
	var back Secret
	require.NoError(t, json.Unmarshal(text, &back))
	require.Equal(t, secret.Derive("a"), back.Derive("a"))
	require.NotEqual(t, secret.Derive("a"), secret.Derive("b"))

	var log bytes.Buffer
	slog.New(slog.NewJSONHandler(&log, nil)).Info(fmt.Sprint(secret), "secret", secret)
	require.NotContains(t, log.String(), secretPrefix)
}

func FuzzSecret(f *testing.F) {
	f.Add([]byte(secretPrefix + "00"))
	f.Add([]byte(secretPrefix + string(bytes.Repeat([]byte("a1"), 32))))
	f.Fuzz(func(t *testing.T, text []byte) {
		var s Secret
		if s.UnmarshalText(text) == nil {
			back, err := s.MarshalText()
			require.NoError(t, err)
			require.Equal(t, bytes.ToLower(text), back)
		}
	})
}

func FuzzReadMessage(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 2, 'h', 'i', 0, 0, 0, 0, 0})
	f.Add([]byte{0, 0xff, 0xff, 0xff, 0xff})
	f.Add([]byte{0, 0, 0, 0, 9, 'x'})
	f.Fuzz(func(t *testing.T, wire []byte) {
		var read []message
		var header [headerSize]byte
		for r := bytes.NewReader(wire); ; {
			m, err := readMessage(r, &header)
			if err != nil {
				break
			}
			read = append(read, m)
		}
		var again bytes.Buffer
		require.NoError(t, writeMessages(&again, read))
		require.True(t, bytes.HasPrefix(wire, again.Bytes()))
	})
}
