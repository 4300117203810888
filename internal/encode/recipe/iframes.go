package recipe

import "time"

// iFrameBoxes is the bytes that an I-frame's file has beside its picture, with those of encryption.
const iFrameBoxes = 256

// MostIFramePeak bounds the bitrate of the I-frames of a rung with this peak.
func MostIFramePeak(rungPeak int) int { return rungPeak / 4 }

// IFrameBytes is the largest picture that keeps to a bitrate, if its entry in the playlist lasts so long.
func IFrameBytes(peak int, lasts time.Duration) int {
	return peak*int(lasts.Milliseconds())/8000 - iFrameBoxes
}

// IFramePeak is the least bitrate for which IFrameBytes allows a picture.
func IFramePeak(bytes int, lasts time.Duration) int {
	millis := int(lasts.Milliseconds())
	return (8000*(bytes+iFrameBoxes) + millis - 1) / millis
}
