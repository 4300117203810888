//go:build libav

// Command wick-encoder encodes real video for a wick node, which starts it and talks to it over its
// standard input and output. It links FFmpeg's libraries and x264, and so is under their licence, the GPL.
//
//	go install -tags libav ./cmd/wick-encoder
package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/wick-cluster/wick/internal/encode/sandbox"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine"
	"github.com/wick-cluster/wick/internal/media"
)

const usage = `wick starts wick-encoder by itself. By hand, it has these commands:

  wick-encoder build       print the name of the build that plans new titles
  wick-encoder forms       say which prepared ladders it makes
  wick-encoder keep DIR    copy this program and its libraries to DIR, before an upgrade`

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(args []string) error {
	switch {
	case len(args) == 1 && args[0] == "serve":
		if err := confine(); err != nil {
			return err
		}
		return engine.Serve(wire.NewConn(os.Stdin, os.Stdout))
	case len(args) == 1 && args[0] == "build":
		build, err := newest()
		if err == nil {
			_, err = fmt.Println(build)
		}
		return err
	case len(args) == 1 && args[0] == "forms":
		return printForms()
	case len(args) == 2 && args[0] == "keep":
		return keep(args[1])
	}
	return errors.New(usage)
}

// newest names the build that plans new titles. Its name covers the self-tests of the older ones too.
func newest() (string, error) {
	builds, err := engine.Builds()
	if err != nil {
		return "", err
	}
	return builds[len(builds)-1], nil
}

// printForms tests them in the sandbox, outside which SVT-AV1 would take real-time priority if it ran as root.
func printForms() error {
	if err := sandbox.Enter(); err != nil {
		return err
	}
	for _, form := range media.PreparedForms {
		answer := "yes"
		if err := engine.TestForm(form); err != nil {
			answer = "no, since " + err.Error()
		}
		if _, err := fmt.Printf("%s: %s\n", form, answer); err != nil {
			return err
		}
	}
	return nil
}
