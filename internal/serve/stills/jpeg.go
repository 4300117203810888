package stills

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"image"
	"image/jpeg"
	"math/rand/v2"
)

func toJPEG(picture image.Image) ([]byte, error) {
	var out bytes.Buffer
	err := jpeg.Encode(&out, picture, &jpeg.Options{Quality: 80})
	return out.Bytes(), err
}

// Edition is in the name of every JPEG, and of every list of them. Another release of Go may encode the same picture
// to other bytes, and no URL's bytes may change. So it is a hash of what this one makes of fixed noise.
var Edition = func() string {
	noise := image.NewRGBA(image.Rect(0, 0, 72, 40))
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise.Pix) // never fails
	encoded, _ := toJPEG(noise)                        // fails only for a huge picture
	return fmt.Sprintf("%.3x", sha256.Sum256(encoded))
}()
