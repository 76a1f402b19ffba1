package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// coder writes values to bytes, or reads them back, so that one function gives a format in both directions.
type coder struct {
	data                []byte
	isReading, isBroken bool
}

func encode[T any](format func(*coder, *T), value *T) []byte {
	c := coder{data: make([]byte, 0, 256)}
	format(&c, value)
	return c.data
}

// encodeRow is encode with a checksum.
//
// SECURITY: PostgreSQL may not check its pages, and one flipped bit would pay another address.
func encodeRow[T any](format func(*coder, *T), value *T) []byte {
	data := encode(format, value)
	sum := checksumOf(data)
	return append(data, sum[:]...)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksumOf ends with a byte that ends no number, so that a damaged length does not make it pass for data.
func checksumOf(data []byte) [5]byte {
	sum := [...]byte{4: 0xff}
	binary.BigEndian.PutUint32(sum[:], crc32.Checksum(data, castagnoli))
	return sum
}

// decode reads a row. One that was written under schema 1 or 2 has no checksum.
func decode[T any](format func(*coder, *T), data []byte, into *T) error {
	c := coder{data: data, isReading: true}
	format(&c, into)
	if sum := checksumOf(data[:len(data)-len(c.data)]); c.isBroken || len(c.data) > 0 && !bytes.Equal(c.data, sum[:]) {
		return errCorrupt
	}
	return nil
}

func number[T ~uint8 | ~uint16 | ~int | ~int64 | ~uint64](c *coder, n *T) {
	if !c.isReading {
		c.data = binary.AppendUvarint(c.data, uint64(*n))
	} else if value, size := binary.Uvarint(c.data); size > 0 {
		*n, c.data = T(value), c.data[size:]
	} else {
		c.isBroken = true
	}
}

// near codes a number as its distance from the last one, which it then replaces.
func near[T ~int64 | ~uint64](c *coder, n, last *T) {
	if !c.isReading {
		c.data = binary.AppendVarint(c.data, int64(*n-*last))
	} else if distance, size := binary.Varint(c.data); size > 0 {
		*n, c.data = *last+T(distance), c.data[size:]
	} else {
		c.isBroken = true
	}
	*last = *n
}

// length codes how many items follow, each of at least a byte.
func (c *coder) length(n int) int {
	if number(c, &n); c.isReading && (n < 0 || n > len(c.data)) {
		c.isBroken = true
		return 0
	}
	return n
}

func text[T ~string | ~[]byte](c *coder, value *T) {
	if n := c.length(len(*value)); !c.isReading {
		c.data = append(c.data, *value...)
	} else if n > 0 {
		*value, c.data = T(string(c.data[:n])), c.data[n:] // It must be a copy, which a string need not repeat.
	}
}

func list[T any](c *coder, items *[]T, each func(*T)) {
	if n := c.length(len(*items)); c.isReading && n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		each(&(*items)[i])
	}
}

// flag codes up to seven flags in one byte.
func (c *coder) flag(flags ...*bool) {
	var bits uint8
	for i, isSet := range flags {
		if *isSet {
			bits |= 1 << i
		}
	}
	if number(c, &bits); c.isReading {
		for i, isSet := range flags {
			*isSet = bits&(1<<i) != 0
		}
	}
}

func optional[T any](c *coder, value **T, format func(*coder, *T)) {
	isSet := *value != nil
	if c.flag(&isSet); !isSet {
		return
	}
	if c.isReading {
		*value = new(T)
	}
	format(c, *value)
}

var zeros [32]byte

// array codes an address or a hash, in one byte if it is zero.
func (c *coder) array(value []byte) { c.like(value, zeros[:len(value)]) }

// like codes an array without the prefix that it shares with another.
func (c *coder) like(value, other []byte) {
	var shared uint8
	for !c.isReading && int(shared) < len(value) && value[shared] == other[shared] {
		shared++
	}
	number(c, &shared)
	switch rest := len(value) - int(shared); {
	case !c.isReading:
		c.data = append(c.data, value[shared:]...)
	case rest < 0 || rest > len(c.data):
		c.isBroken = true
	default:
		copy(value, other[:shared])
		c.data = c.data[copy(value[shared:], c.data):]
	}
}
