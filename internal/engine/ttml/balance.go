package ttml

import (
	"encoding/xml"
	"slices"
)

// balancer drops each end tag that closes nothing. Go's lenient decoder would close every open element
// for it, up to the root, and so end the document there.
type balancer struct {
	input *xml.Decoder
	open  []xml.Name
	due   int // how many elements are to be closed before any more is read
}

// Token implements xml.TokenReader.
func (b *balancer) Token() (xml.Token, error) {
	for b.due == 0 {
		token, err := b.input.RawToken()
		if start, is := token.(xml.StartElement); is {
			b.open = append(b.open, start.Name)
		}
		end, is := token.(xml.EndElement)
		if !is {
			return token, err
		}
		for i, name := range slices.Backward(b.open) {
			if name.Local == end.Name.Local {
				b.due = len(b.open) - i
				break
			}
		}
		if b.due == 0 && end.Name.Local == "br" { // which breaks the line, as in HTML
			b.open, b.due = append(b.open, end.Name), 1
			return xml.StartElement{Name: end.Name}, nil
		}
	}
	last := len(b.open) - 1
	end := xml.EndElement{Name: b.open[last]}
	b.open, b.due = b.open[:last], b.due-1
	return end, nil
}
