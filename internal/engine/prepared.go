//go:build libav

package engine

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/video"
	"github.com/wick-cluster/wick/internal/media"
)

// No import names the build that makes a prepared track, so there can be only one for each form: that which makes
// these bytes of fixed pictures. A process tests itself only when it is asked to, so that no viewer waits for that.
// No hash may change once it is released.
var formTests = map[media.Form]func() error{
	media.SlowH264: formTest(media.SlowH264, "x264 164", "d554347169d0"),
	media.AV1:      formTest(media.AV1, "SVT-AV1 1.4.1", "d87503dc1219"),
}

func formTest(form media.Form, library, want string) func() error {
	return sync.OnceValue(func() error {
		hash := sha256.New()
		if err := video.FormTest(hash, form); err != nil {
			return fmt.Errorf("its test encode of %s failed: %w", form, err)
		}
		if got := fmt.Sprintf("%.6x", hash.Sum(nil)); got != want {
			return fmt.Errorf("its test encode of %s is %s, and that of Debian 12's %s is %s", form, got, library, want)
		}
		return nil
	})
}

// TestForm says why this program, with the libraries that it has loaded, does not make a prepared form.
func TestForm(form media.Form) error {
	test := formTests[form]
	if test == nil {
		return errors.New("it is older than this form")
	}
	return test()
}

// encodeGoals makes each of a job's goals, which are all in one form.
func (e *engine) encodeGoals(job *wire.Job, j video.Job) ([][]fmp4.Sample, error) {
	form := job.Goals[0].Rendition.Form()
	if form == media.Quick {
		return video.Encode(e.decoder, j)
	}
	if err := TestForm(form); err != nil {
		return nil, err
	}
	defer libav.TrimHeap() // or this process, once idle, would push those of viewers out of its node's pool
	var rungs []media.Rendition
	for _, goal := range job.Goals {
		rungs = append(rungs, goal.Rendition.Quick())
	}
	return video.Prepare(e.decoder, j, job.Index, form, rungs)
}
