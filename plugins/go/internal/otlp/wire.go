package otlp

import (
	"encoding/binary"
	"slices"
)

func appendNumber(out []byte, field, number uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(out, field<<3), number)
}

func appendFixed(out []byte, field, number uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(out, field<<3|1), number)
}

func appendBytes[T ~string | []byte](out []byte, field uint64, content T) []byte {
	return append(appendLength(out, field, len(content)), content...)
}

// appendLength begins a field whose number is below 16.
func appendLength(out []byte, field uint64, length int) []byte {
	return binary.AppendUvarint(append(out, byte(field<<3|2)), uint64(length))
}

// open begins a nested message, with one byte for its length. It also returns where the content starts.
func open(out []byte, field uint64) ([]byte, int) {
	out = append(binary.AppendUvarint(out, field<<3|2), 0)
	return out, len(out)
}

// finish fills in the length of the message that starts there.
func finish(out []byte, start int) []byte {
	length := len(out) - start
	if length < 0x80 {
		out[start-1] = byte(length)
		return out
	}
	var digits [binary.MaxVarintLen64]byte
	return slices.Replace(out, start-1, start, binary.AppendUvarint(digits[:0], uint64(length))...)
}
