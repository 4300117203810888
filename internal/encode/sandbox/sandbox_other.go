//go:build !linux

package sandbox

import "os/exec"

// Supported says which layers this kernel has.
func Supported() Support { return Support{} }

// Enter does nothing, since only Linux has the means.
func Enter() error { return nil }

// Command leaves the command as it is, since only Linux has the means.
func Command(*exec.Cmd, uint16) {}
