package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func execute(args ...string) (string, error) {
	var out strings.Builder
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(io.Discard)
	err := root.Execute()
	return out.String(), err
}

func TestConventions(t *testing.T) {
	for args, want := range map[string]string{
		"--help":                  "Usage:",
		"help ledger backup":      "wick ledger backup FILE",
		"version":                 "wick version " + release,
		"--version":               "wick version ",
		"completion bash":         "__start_wick",
		"completion zsh":          "#compdef wick",
		"__complete up --byt":     "--bytes-scale",
		"__complete ledger resto": "restore",
	} {
		out, err := execute(strings.Fields(args)...)
		require.NoError(t, err, args)
		assert.Contains(t, out, want)
	}
	for args, cause := range map[string]string{
		"stat":                          "Did you mean this?",
		"catalog improt":                "unknown command",
		"status --jsno":                 "see wick status --help",
		"warm":                          "see wick warm --help",
		"node":                          "required flag",
		"status --server ftp://nowhere": "is not a URL",
	} {
		_, err := execute(strings.Fields(args)...)
		assert.ErrorContains(t, err, cause)
	}
}

func TestAKubernetesServiceSetsNoPort(t *testing.T) {
	t.Setenv("WICK_PORT", "tcp://10.96.0.7:8400")
	flags := upCommand().Flags()
	require.NoError(t, flagsFromEnvironment(flags))
	require.False(t, flags.Changed("port"))
}

func TestFlagsComeFromTheEnvironmentUnlessGiven(t *testing.T) {
	t.Setenv("WICK_BYTES_SCALE", "0.5")
	t.Setenv("WICK_NODES", "5")
	flags := upCommand().Flags()
	require.NoError(t, flags.Parse([]string{"--nodes", "7"}))
	require.NoError(t, flagsFromEnvironment(flags))
	require.Equal(t, "0.5", flags.Lookup("bytes-scale").Value.String())
	require.Equal(t, "7", flags.Lookup("nodes").Value.String())

	t.Setenv("WICK_SLOTS", "many")
	require.ErrorContains(t, flagsFromEnvironment(flags), "WICK_SLOTS")
}

func TestUpPassesOnOnlyTheNodeFlagsThatWereGiven(t *testing.T) {
	var passed nodeFlags
	flags := pflag.NewFlagSet("up", pflag.ContinueOnError)
	passed.add(flags)
	require.NoError(t, flags.Parse([]string{"--prewarm", "off", "--ffmpeg", "/a,b/ffmpeg", "--ffmpeg", "/c d/ffmpeg"}))
	require.Equal(t, []string{"--ffmpeg=/a,b/ffmpeg", "--ffmpeg=/c d/ffmpeg", "--prewarm=off"}, passed.argv())
}

func TestLogsNameThingsAsUsersDo(t *testing.T) {
	var out strings.Builder
	log, err := (&processFlags{logLevel: "info", logFormat: "json"}).logger(&out)
	require.NoError(t, err)
	log.Info("x", "leader", member.ID(3), "segment", media.Key{Title: "t", Index: 7}, "took", 1500100*time.Microsecond)
	require.Contains(t, out.String(), `"leader":"n3","segment":"t/360p/7","took":"1.5s"`)
}

func TestOfflineCheckNeedsNoCluster(t *testing.T) {
	_, err := execute("check", "--offline", "--server", "not a URL", "missing.rec")
	require.ErrorContains(t, err, "missing.rec")
}
