package clusterfile

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/media"
)

func sample(t testing.TB) *File {
	members, err := OnMachines([]string{"alpha", "10.0.0.2", "fd00::3"}, 2, 8400)
	require.NoError(t, err)
	return &File{Secrets: Secrets{Secret: peer.NewSecret()}, Public: true, Profile: media.StandIn{Burn: 0.5, BytesScale: 0.25}, Members: members}
}

func sampleText(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "wick.cluster")
	require.NoError(t, sample(t).Save(path))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

func TestSavedFileLoadsAndIsPrivate(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "wick.cluster"), sample(t)
	require.NoError(t, want.Save(path))
	got, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, want, got)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}

func TestBadFilesNameTheCause(t *testing.T) {
	good := sampleText(t)
	for _, c := range []struct{ old, replacement, cause string }{
		{`"version": 3`, `"version": 5`, "has version 5"},
		{`"secret"`, `"token"`, "no secret"},
		{`"n2"`, `"n1"`, "n1 is listed twice"},
		{`"n2"`, `"two"`, "not a node id"},
		{`"alpha:8403"`, `"alpha:8401"`, "alpha:8401 is listed twice"},
		{`"alpha:8401"`, `"alpha"`, "not a host and a port"},
		{`"http://alpha:8400"`, `"http://alpha:8400/x"`, "is not like"},
		{`"host": "alpha"`, `"host": "a b"`, "must be letters"},
		{`"burn": 0.5`, `"burn": 2`, "from 0 to 1"},
	} {
		_, err := parse([]byte(strings.Replace(good, c.old, c.replacement, 1)))
		require.ErrorContains(t, err, c.cause)
	}
	f := sample(t)
	f.Profile.BytesScale = math.NaN()
	require.ErrorContains(t, f.Validate(), "bytes-scale")
}

func TestLayouts(t *testing.T) {
	members, err := OnLoopback(3, 2, 9000)
	require.NoError(t, err)
	require.Equal(t, member.Member{ID: 3, Host: "h1", URL: "http://127.0.0.1:9004", PeerAddr: "127.0.0.1:9005"}, members[2])
	require.Equal(t, member.Member{ID: 6, Host: "fd00::3", URL: "http://[fd00::3]:8402", PeerAddr: "[fd00::3]:8403"}, sample(t).Members[5])

	for _, bad := range [][3]int{{1, 1, 9000}, {3, 0, 9000}, {3, 4, 9000}, {3, 3, 0}, {3, 3, 65531}, {math.MaxInt, 1, 9000}} {
		_, err := OnLoopback(bad[0], bad[1], bad[2])
		require.Error(t, err, "%v", bad)
	}
}

func TestListenAddress(t *testing.T) {
	require.Equal(t, "127.0.0.1:80", ListenAddress("127.0.0.1:80", ""))
	require.Equal(t, "localhost:80", ListenAddress("localhost:80", ""))
	require.Equal(t, ":80", ListenAddress("alpha:80", ""))
	require.Equal(t, "[::1]:80", ListenAddress("alpha:80", "::1"))
}

func TestTokensDifferBySaltAndCluster(t *testing.T) {
	a, b := sample(t), sample(t)
	require.NotEqual(t, a.FirstToken(), DerivedToken(a.Secret, "next"))
	require.NotEqual(t, a.FirstToken(), b.FirstToken())
}

func FuzzParse(f *testing.F) {
	f.Add(sampleText(f))
	machine, err := json.Marshal(sample(f).ForMachine("alpha").Machine)
	require.NoError(f, err)
	f.Add(strings.Replace(sampleText(f), `"secret"`, `"machine": `+string(machine)+`, "unused"`, 1))
	f.Add(`{"version":1,"secret":null}`)
	f.Fuzz(func(t *testing.T, text string) {
		file, err := parse([]byte(text))
		if err != nil {
			return
		}
		for _, m := range file.Members {
			again, err := ParseMember(Describe(m))
			require.NoError(t, err)
			require.Equal(t, m, again)
		}
	})
}
