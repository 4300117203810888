package drm

import (
	"crypto/aes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/cenc"
)

// System is a key system, by the name that commands and the API use.
type System string

// The systems.
const (
	Widevine  System = "widevine"
	PlayReady System = "playready"
	FairPlay  System = "fairplay"
	// ClearKey hands the player its keys unprotected. Every browser has it, so it is good for trials.
	ClearKey System = "clearkey"
)

var systemIDs = map[System]string{
	Widevine:  "edef8ba9-79d6-4ace-a3c8-27dcd51d21ed",
	PlayReady: "9a04f079-9840-4286-ab92-e65be0885f95",
	FairPlay:  "94ce86fb-07ff-4f43-adb8-93d2fa968ca2",
	ClearKey:  "e2719d58-a985-b3c9-781a-b030af78d30e",
}

var commonSystem, _ = ParseHex("1077efec-c0b2-4d02-ace3-3c1e52e2fb4b")

// ID is the system's UUID, or empty if it is unknown.
func (s System) ID() string { return systemIDs[s] }

// InDASH reports whether the system is signalled in DASH and in pssh boxes. FairPlay has only HLS.
func (s System) InDASH() bool { return s != FairPlay }

// Takes reports whether the system's devices can decrypt a scheme.
func (s System) Takes(scheme cenc.Scheme) bool { return s != FairPlay || scheme == cenc.CBCS }

// ParseHex reads 32 hexadecimal digits, with or without a UUID's dashes.
func ParseHex(text string) (value [16]byte, ok bool) {
	decoded, err := hex.DecodeString(strings.ReplaceAll(text, "-", ""))
	if err != nil || len(decoded) != len(value) {
		return value, false
	}
	return [16]byte(decoded), true
}

// Signal is what a player needs to ask one key system's licence server for a key.
type Signal struct {
	System System `cbor:"1,keyasint"`
	PSSH   []byte `cbor:"2,keyasint,omitempty"` // a whole box
	HLS    string `cbor:"3,keyasint,omitempty"` // the attributes of an EXT-X-KEY line
	DASH   string `cbor:"4,keyasint,omitempty"` // the XML inside a ContentProtection element
}

// Signal writes the least that names a key to the system. It is for keys that come from no key server.
func (s System) Signal(scheme cenc.Scheme, key cenc.Key) Signal {
	id, _ := ParseHex(s.ID())
	encode := base64.StdEncoding.EncodeToString
	signal := Signal{System: s}
	var uri, format, keyID string
	switch s {
	case Widevine:
		signal.PSSH = cenc.PSSH(id, nil, widevineData(scheme, key.ID))
		signal.DASH = "<cenc:pssh>" + encode(signal.PSSH) + "</cenc:pssh>"
		uri, format = "data:text/plain;base64,"+encode(signal.PSSH), "urn:uuid:"+s.ID()
		keyID = fmt.Sprintf(",KEYID=0x%X", key.ID[:])
	case PlayReady:
		object := playReadyObject(scheme, key)
		signal.PSSH = cenc.PSSH(id, nil, object)
		signal.DASH = "<cenc:pssh>" + encode(signal.PSSH) + "</cenc:pssh><mspr:pro>" + encode(object) + "</mspr:pro>"
		uri, format = "data:text/plain;charset=UTF-16;base64,"+encode(object), "com.microsoft.playready"
	case FairPlay:
		uri, format = fmt.Sprintf("skd://%s:%X", key.ID, key.IV), "com.apple.streamingkeydelivery"
	case ClearKey:
		uri, format = "data:text/plain;base64,"+encode(key.ID[:]), "org.w3.clearkey"
	}
	method := "SAMPLE-AES"
	if scheme == cenc.CENC {
		method = "SAMPLE-AES-CTR"
	}
	signal.HLS = fmt.Sprintf(`METHOD=%s,URI=%q%s,KEYFORMAT=%q,KEYFORMATVERSIONS="1"`, method, uri, keyID, format)
	return signal
}

// widevineData is a protocol buffer with key_id, which is field 2, and protection_scheme, which is field 9.
func widevineData(scheme cenc.Scheme, id cenc.KeyID) []byte {
	const varint, bytes = 0, 2
	data := slices.Concat([]byte{2<<3 | bytes, byte(len(id))}, id[:], []byte{9<<3 | varint})
	return binary.AppendUvarint(data, uint64(binary.BigEndian.Uint32([]byte(scheme))))
}

// playReadyObject holds one header, in UTF-16. Every device reads its version 4.0, but CBCS needs 4.3.
func playReadyObject(scheme cenc.Scheme, key cenc.Key) []byte {
	encode := base64.StdEncoding.EncodeToString
	guid := key.ID // its first three groups are little-endian
	slices.Reverse(guid[:4])
	slices.Reverse(guid[4:6])
	slices.Reverse(guid[6:8])

	version := "4.3.0.0"
	data := `<PROTECTINFO><KIDS><KID ALGID="AESCBC" VALUE="` + encode(guid[:]) + `"></KID></KIDS></PROTECTINFO>`
	if scheme == cenc.CENC {
		block, _ := aes.NewCipher(key.Secret[:]) // fails only for a key of another length
		var checksum [aes.BlockSize]byte
		block.Encrypt(checksum[:], guid[:])
		version = "4.0.0.0"
		data = "<PROTECTINFO><KEYLEN>16</KEYLEN><ALGID>AESCTR</ALGID></PROTECTINFO>" +
			"<KID>" + encode(guid[:]) + "</KID><CHECKSUM>" + encode(checksum[:8]) + "</CHECKSUM>"
	}
	header := `<WRMHEADER xmlns="http://schemas.microsoft.com/DRM/2007/03/PlayReadyHeader" version="` + version + `"><DATA>` + data + "</DATA></WRMHEADER>"

	const records, headerRecord, fieldBytes = 1, 1, 10
	object := binary.LittleEndian.AppendUint32(nil, uint32(fieldBytes+2*len(header)))
	for _, field := range []int{records, headerRecord, 2 * len(header)} {
		object = binary.LittleEndian.AppendUint16(object, uint16(field))
	}
	for _, letter := range header {
		object = binary.LittleEndian.AppendUint16(object, uint16(letter))
	}
	return object
}
