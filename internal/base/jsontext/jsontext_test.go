package jsontext

import (
	"bytes"
	"testing"
)

func TestTextIsPlainUnlessAnyOneByteIsNot(t *testing.T) {
	for size := range 26 {
		for place := range size {
			for b := range 256 {
				text := bytes.Repeat([]byte("a"), size)
				text[place] = byte(b)
				if want := b >= ' ' && b < 0x80 && b != '"' && b != '\\'; IsPlain(text) != want {
					t.Fatalf("%q is plain: %t", text, !want)
				}
			}
		}
	}
}
