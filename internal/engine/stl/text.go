package stl

import (
	"strings"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"

	"github.com/wick-cluster/wick/internal/engine/cue"
)

// The codes in a text field that are no characters.
const (
	italicsOn    = 0x80
	italicsOff   = 0x81
	underlineOn  = 0x82
	underlineOff = 0x83
	newRow       = 0x8a
	unused       = 0x8f
)

// characterTable decodes a run of characters.
type characterTable func([]byte) string

// characterTables are in the order of their numbers in a header.
var characterTables = []characterTable{
	latin, table(charmap.ISO8859_5), table(charmap.ISO8859_6), table(charmap.ISO8859_7), table(charmap.ISO8859_8),
}

func table(set *charmap.Charmap) characterTable {
	return func(codes []byte) string {
		var text strings.Builder
		for _, code := range codes {
			text.WriteRune(set.DecodeByte(code))
		}
		return text.String()
	}
}

// upperLatin is ISO 6937 from 0xA0 on. Its third row is accents, and a space stands for a code that is not used.
var upperLatin = []rune("" +
	"\u00a0¡¢£$¥#§¤‘“«←↑→↓" +
	"°±²³×µ¶·÷’”»¼½¾¿" +
	" \u0300\u0301\u0302\u0303\u0304\u0306\u0307\u0308\u0308\u030a\u0327\u0332\u030b\u0328\u030c" +
	"―¹®©™♪¬¦    ⅛⅜⅝⅞" +
	"ΩÆĐªĦ ĲĿŁØŒºÞŦŊŉ" +
	"ĸæđðħıĳŀłøœßþŧŋ\u00ad")

// latin decodes ISO 6937, in which an accent comes before its letter.
func latin(codes []byte) string {
	var text []rune
	var accent rune
	for _, code := range codes {
		character := rune(code)
		if code >= 0xa0 {
			character = upperLatin[code-0xa0]
		}
		if code > 0xc0 && code <= 0xcf {
			accent = character
			continue
		}
		if character == 'g' && accent == '\u0301' { // Latvian's ģ has its cedilla above
			accent = '\u0327'
		}
		text = append(text, character)
		if accent != 0 {
			text = append(text, accent)
			accent = 0
		}
	}
	return norm.NFC.String(string(text))
}

// spans reads a text field. Teletext's codes for colour, boxes and height each show as a space.
func spans(field []byte, decode characterTable) (all []cue.Span) {
	var style cue.Span
	var run []byte
	flush := func() {
		style.Text = decode(run)
		all = append(all, style)
		run = nil
	}
	for _, code := range field {
		switch {
		case code == italicsOn || code == italicsOff:
			flush()
			style.Italic = code == italicsOn
		case code == underlineOn || code == underlineOff:
			flush()
			style.Underline = code == underlineOn
		case code == newRow:
			run = append(run, '\n')
		case code < ' ':
			run = append(run, ' ')
		case code < 0x7f || code >= 0xa0:
			run = append(run, code)
		}
	}
	flush()
	return all
}

// languages gives a tag for each of the EBU's codes.
var languages = func() map[string]string {
	const list = `
		01 sq 02 br 03 ca 04 hr 05 cy 06 cs 07 da 08 de 09 en 0A es 0B eo 0C et 0D eu 0E fo 0F fr 10 fy
		11 ga 12 gd 13 gl 14 is 15 it 16 se 17 la 18 lv 19 lb 1A lt 1B hu 1C mt 1D nl 1E no 1F oc 20 pl
		21 pt 22 ro 23 rm 24 sr 25 sk 26 sl 27 fi 28 sv 29 tr 2A nl-BE 2B wa
		45 zu 46 vi 47 uz 48 ur 49 uk 4A th 4B te 4C tt 4D ta 4E tg 4F sw 50 srn 51 so 52 si 53 sn 54 sh
		56 ru 57 qu 58 ps 59 pa 5A fa 5B pap 5C or 5D ne 5E nd 5F mr 60 ro-MD 61 ms 62 mg 63 mk 64 lo
		65 ko 66 km 67 kk 68 kn 69 ja 6A id 6B hi 6C he 6D ha 6E gn 6F gu 70 el 71 ka 72 ff 73 fa-AF
		74 cv 75 zh 76 my 77 bg 78 bn 79 be 7A bm 7B az 7C as 7D hy 7E ar 7F am`
	tags, words := map[string]string{}, strings.Fields(list)
	for i := 0; i < len(words); i += 2 {
		tags[words[i]] = words[i+1]
	}
	return tags
}()
