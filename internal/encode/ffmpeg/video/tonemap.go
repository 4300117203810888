package video

import (
	"fmt"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
)

// ffmpeg's usual tone mapping, zscale and tonemap, works in floating point with code that it picks
// by processor, so two nodes need not agree on its bytes. This one uses tables of integers.

// toLight gives, for each wide colour system, an expression that turns a sample into linear light
// where 1 is the white of a standard display.
var toLight = map[recipe.Colour]string{
	recipe.BT2020: "pow(val/maxval,2.4)",
	// SMPTE ST 2084, with reference white at 203 cd/m².
	recipe.PQ: rollOff("st(0,pow(val/maxval,1/78.84375));" +
		"st(0,pow(max(ld(0)-0.8359375,0)/(18.8515625-18.6875*ld(0)),1/0.1593017578125)*10000/203)"),
	// BT.2100 on a display of 1,000 cd/m², with its gamma applied to each primary.
	recipe.HLG: rollOff("st(0,val/maxval);" +
		"st(0,pow(if(lte(ld(0),0.5),ld(0)*ld(0)/3,(exp((ld(0)-0.55991073)/0.17883277)+0.28466892)/12),1.2)*1000/203)"),
}

// rollOff keeps the light in variable 0 up to half of white, and bends all above into the other half.
func rollOff(light string) string { return light + ";if(lte(ld(0),0.5),ld(0),1-0.25/ld(0))" }

// toBT709 changes primaries from BT.2020's, in linear light (BT.2087).
const toBT709 = "colorchannelmixer=rr=1.6605:rg=-0.5876:rb=-0.0728:" +
	"gr=-0.1246:gg=1.1329:gb=-0.0083:br=-0.0182:bg=-0.1006:bb=1.1187"

func toneMap(light string) string {
	return "format=gbrp16le," + table(light) + "," + toBT709 + "," + table("pow(val/maxval,1/2.4)")
}

func table(expression string) string {
	return fmt.Sprintf("lutrgb=r='%s':g='%[1]s':b='%[1]s'", "round(maxval*("+expression+"))")
}
