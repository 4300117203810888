package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func variableOf(flag string) string {
	return "WICK_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// flagsFromEnvironment sets each flag that the command line left out from its WICK_ variable.
// A flag that can be repeated takes one value a line.
//
// An empty variable is the empty flag, and not an absent one. It mostly comes from a mistake such as
// WICK_KEY="$UNSET", where to go on without the flag would publish a title in clear.
func flagsFromEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		name := variableOf(f.Name)
		value, isSet := os.LookupEnv(name)
		if f.Changed || !isSet || f.Name == "help" || f.Name == "version" {
			return
		}
		// An exported token may have been replaced since, while a cluster file always gives the present one.
		if f.Name == "token" && hasClusterFile(flags) {
			return
		}
		// Kubernetes gives every pod beside a Service named wick a WICK_PORT of tcp://10.0.0.1:8400.
		if strings.HasSuffix(name, "_PORT") && strings.Contains(value, "://") {
			return
		}
		if value == "" && needsText(f) {
			err = fmt.Errorf("%s is empty: give it a value, or unset it", name)
			return
		}
		values := []string{value}
		lines := strings.FieldsFunc(value, func(c rune) bool { return c == '\n' }) // a path or a URL may have any other separator in it
		if _, repeats := f.Value.(pflag.SliceValue); repeats && len(lines) > 0 {
			values = lines
		}
		for _, value := range values {
			if bad := flags.Set(f.Name, value); bad != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", name, bad))
			}
		}
	})
	return err
}

// needsText reports whether a flag would accept an empty value that can't be meant, such as an empty --data, which
// is the current folder. For other flags of text, empty means none, or the command refuses it.
func needsText(f *pflag.Flag) bool {
	placeholder, _ := pflag.UnquoteUsage(f)
	_, required := f.Annotations[cobra.BashCompOneRequiredFlag]
	hasDefault := f.Value.Type() == "string" && f.DefValue != ""
	return required || hasDefault || placeholder == "PROGRAM"
}

func hasClusterFile(flags *pflag.FlagSet) bool {
	file := flags.Lookup("cluster")
	if file == nil {
		return false
	}
	if file.Changed {
		return file.Value.String() != ""
	}
	return os.Getenv(variableOf(file.Name)) != ""
}

// onOff is a flag whose values are "on" and "off".
type onOff bool

func (*onOff) Type() string { return "on|off" }

func (v *onOff) String() string {
	if *v {
		return "on"
	}
	return "off"
}

func (v *onOff) Set(text string) error {
	if text != "on" && text != "off" {
		return errors.New("use on or off")
	}
	*v = text == "on"
	return nil
}

// ifGiven is a flag's value, or nil if the flag was left out.
func ifGiven[T any](flags *pflag.FlagSet, name string, value T) *T {
	if !flags.Changed(name) {
		return nil
	}
	return &value
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name)) // fails only for a flag that does not exist
	}
}
