package estimate

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/encode/profile"
)

// keptCosts is a file of measurements.
type keptCosts struct {
	// Sample is a hash of what was measured. It hides the passwords that a source may have.
	Sample string `json:"sample"`
	Costs  *Costs `json:"costs"`
}

// Kept gives the costs in a file, or if there is none measures them and writes it. An empty path keeps nothing.
// It refuses a file of other masters, since their costs would pass for these.
func Kept(path string, sample []catalog.Row, profiles map[string]profile.Profile, progress func(step string), measure func() (*Costs, error)) (*Costs, error) {
	if path == "" {
		return measure()
	}
	hash := sha256.New()
	for _, row := range sample {
		fmt.Fprintf(hash, "%q %q %q\n", row.Source, row.Layout, profiles[row.Profile].Rungs)
	}
	name := fmt.Sprintf("%.8x", hash.Sum(nil))
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return measureInto(path, name, measure)
	} else if err != nil {
		return nil, err
	}
	var kept keptCosts
	if json.Unmarshal(text, &kept) != nil || kept.Costs == nil || kept.Sample != name {
		return nil, fmt.Errorf("%s does not have the measurements of this catalogue, --sample and --profile: delete it, or name another file", path)
	}
	progress("using the measurements in " + path)
	return kept.Costs, nil
}

// measureInto makes the file first, so that a wrong path does not waste minutes of encoding.
func measureInto(path, sample string, measure func() (*Costs, error)) (*Costs, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	costs, err := measure()
	if err == nil {
		err = json.NewEncoder(file).Encode(keptCosts{sample, costs})
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return costs, nil
}
