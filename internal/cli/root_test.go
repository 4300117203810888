package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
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

func TestUpNamesTheVariableThatGaveItAClusterFile(t *testing.T) {
	t.Setenv("WICK_CLUSTER", "wick-data/wick.cluster")
	_, err := execute("up", "--data", t.TempDir())
	assert.ErrorContains(t, err, "unset WICK_CLUSTER")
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

func TestAnEmptyVariableIsRefusedAsTheEmptyFlagIs(t *testing.T) {
	node := httptest.NewServer(http.NotFoundHandler())
	defer node.Close()
	for flag, command := range map[string]string{"key": "catalog protect film", "max-height": "sign film", "grace": "keys rotate", "stage": "catalog import a.csv"} {
		t.Run(flag, func(t *testing.T) {
			args := append(strings.Fields(command), "--server", node.URL)
			_, want := execute(append(args, "--"+flag+"=")...)
			require.Error(t, want)
			cause, _, _ := strings.Cut(want.Error(), " (see")
			t.Setenv(variableOf(flag), "")
			_, err := execute(args...)
			require.ErrorContains(t, err, cause)
		})
	}
}

func TestAnEmptyVariableNeverMeansInClear(t *testing.T) {
	for _, c := range [][2]string{{"WICK_KEY", ""}, {"WICK_KEY", "\n"}, {"WICK_CPIX", ""}} {
		t.Run(c[0], func(t *testing.T) {
			t.Setenv(c[0], c[1])
			protect := addProtectFlags(&cobra.Command{})
			require.NoError(t, flagsFromEnvironment(protect.cmd.Flags()))
			how, err := protect.read()
			require.False(t, how == nil && err == nil, "the import would go on in clear")
		})
	}
}

func TestAClusterFileBeatsAnExportedToken(t *testing.T) {
	t.Setenv("WICK_TOKEN", "exported")
	tokenWith := func(args ...string) string {
		flags := statusCommand().Flags()
		require.NoError(t, flags.Parse(args))
		require.NoError(t, flagsFromEnvironment(flags))
		return flags.Lookup("token").Value.String()
	}
	assert.Equal(t, "exported", tokenWith())
	assert.Empty(t, tokenWith("--cluster", "wick.cluster"))
	t.Setenv("WICK_CLUSTER", "wick.cluster")
	assert.Empty(t, tokenWith())
	assert.Equal(t, "typed", tokenWith("--token", "typed"))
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

func TestAnEmptyVariableNamesNoFolderOrProgram(t *testing.T) {
	for _, c := range []struct {
		command  *cobra.Command
		variable string
	}{{upCommand(), "WICK_DATA"}, {upCommand(), "WICK_ENCODER"}, {upCommand(), "WICK_FFMPEG"}, {nodeCommand(), "WICK_DATA"}} {
		t.Run(c.variable, func(t *testing.T) {
			t.Setenv(c.variable, "")
			require.ErrorContains(t, flagsFromEnvironment(c.command.Flags()), c.variable+" is empty")
		})
	}
}
