// Package experiment switches between the options of a comparison. It lives for one commit.
package experiment

import "os"

// Name is the option that this process runs with.
var Name = os.Getenv("EXPERIMENT")
