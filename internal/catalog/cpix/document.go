package cpix

import "encoding/xml"

// Document is the part of CPIX 2.3 that SPEKE 2 uses. A request leaves empty the elements that the reply is to fill.
// Every value of bytes or of a playlist's text is in base64.
type Document struct {
	XMLName   xml.Name     `xml:"urn:dashif:org:cpix CPIX"`
	ContentID string       `xml:"contentId,attr"`
	Version   string       `xml:"version,attr"`
	Keys      []ContentKey `xml:"ContentKeyList>ContentKey"`
	Systems   []System     `xml:"DRMSystemList>DRMSystem"`
	Rules     []UsageRule  `xml:"ContentKeyUsageRuleList>ContentKeyUsageRule"`
}

// ContentKey is one key. The caller chooses its id.
type ContentKey struct {
	KeyID  string   `xml:"kid,attr"`
	IV     string   `xml:"explicitIV,attr,omitempty"`
	Scheme string   `xml:"commonEncryptionScheme,attr"`
	Data   *KeyData `xml:"Data"`
}

// KeyData holds a key's value.
type KeyData struct {
	Secret struct{ PlainValue string } `xml:"urn:ietf:params:xml:ns:keyprov:pskc Secret"`
}

// System is how one key system is told of one key.
type System struct {
	KeyID    string    `xml:"kid,attr"`
	SystemID string    `xml:"systemId,attr"`
	PSSH     *string   `xml:"PSSH"`
	DASH     *string   `xml:"ContentProtectionData"`
	HLS      []HLSLine `xml:"HLSSignalingData"`
}

// HLSLine is a line for the "media" playlists or for the "master".
type HLSLine struct {
	Playlist string `xml:"playlist,attr"`
	Text     string `xml:",chardata"`
}

// UsageRule says which tracks a key is for, so that the server can set its licences' terms.
type UsageRule struct {
	KeyID     string       `xml:"kid,attr"`
	TrackType string       `xml:"intendedTrackType,attr"`
	Video     *VideoFilter `xml:"VideoFilter"`
	Audio     *struct{}    `xml:"AudioFilter"`
}

// VideoFilter bounds the pictures that a key is for.
type VideoFilter struct {
	MinPixels int `xml:"minPixels,attr,omitempty"`
	MaxPixels int `xml:"maxPixels,attr,omitempty"`
}
