package videotest

import "image"

// ReadStill reads the number and the colours of one Picture.
func ReadStill(picture image.Image) Frame {
	area := picture.Bounds()
	cell := func(column, band int) [3]int {
		r, g, b, _ := picture.At(area.Min.X+(2*column+1)*area.Dx()/(2*bits), area.Min.Y+(2*band+1)*area.Dy()/6).RGBA()
		return [3]int{int(r >> 8), int(g >> 8), int(b >> 8)}
	}
	f := Frame{Grey: cell(bits/2, 1), Colour: cell(bits/2, 2)}
	for bit := range bits {
		f.Number |= cell(bit, 0)[1] / 128 << bit
	}
	return f
}
