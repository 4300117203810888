package cenc

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// skippedBlocks is how many blocks of video CBCS leaves clear after each that it encrypts.
const skippedBlocks = 9

// encryptSample fills out, which is as long as the sample's clear bytes in.
func (e *Encrypter) encryptSample(out, in []byte, s sample) {
	var counter cipher.Stream // runs on through all of a sample's subsamples
	if e.scheme == CENC {
		var iv [aes.BlockSize]byte
		binary.BigEndian.PutUint64(iv[:], s.iv)
		counter = cipher.NewCTR(e.block, iv[:])
	}
	stride := aes.BlockSize
	if s.isVideo {
		stride += skippedBlocks * aes.BlockSize
	}
	for _, part := range s.subsamples {
		end := part.clear + part.protected
		if e.scheme == CENC {
			copy(out, in[:part.clear])
			counter.XORKeyStream(out[part.clear:end], in[part.clear:end])
		} else {
			copy(out, in[:end])
			e.chain(out[part.clear:end], stride)
		}
		out, in = out[end:], in[end:]
	}
}

// chain encrypts in place the block at each multiple of stride, as one CBC chain from the constant IV.
// A last partial block stays clear.
func (e *Encrypter) chain(data []byte, stride int) {
	order := binary.NativeEndian
	previous := e.key.IV[:]
	for at := 0; at+aes.BlockSize <= len(data); at += stride {
		block := data[at : at+aes.BlockSize]
		order.PutUint64(block, order.Uint64(block)^order.Uint64(previous))
		order.PutUint64(block[8:], order.Uint64(block[8:])^order.Uint64(previous[8:]))
		e.block.Encrypt(block, block)
		previous = block
	}
}
