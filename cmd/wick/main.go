// Command wick runs and operates a just-in-time transcoding cluster.
package main

import "github.com/wick-cluster/wick/internal/cli"

// version is set by the linker in a release build.
var version string

func main() { cli.Main(version) }
