package otlp

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"

	"go.opentelemetry.io/otel/attribute"
)

const (
	attributesField = 9
	// mostScanned is the number of attributes above which their keys are indexed.
	mostScanned = 128
)

// Pairs is a span's attributes, encoded as they are set. Most spans' are never read, and are written with one copy.
type Pairs struct {
	encoded []byte
	count   int
	// hashes has a bit set for each key, so that a new key seldom costs a scan.
	hashes [4]uint64
	// index replaces hashes for many keys. It also has each value that is not a scalar, whose type OTLP does not keep.
	index map[attribute.Key]attribute.Value
}

// PairsFor returns an empty list with room for these pairs, and for the few that most spans are given as they end.
func PairsFor(first []attribute.KeyValue) Pairs {
	room := 96
	for i := range first {
		room += 10 + len(first[i].Key)
		if first[i].Value.Type() == attribute.STRING {
			room += len(first[i].Value.AsString())
		}
	}
	return Pairs{encoded: make([]byte, 0, min(room, 4096))}
}

// Clone returns a list that shares nothing with this one.
func (p *Pairs) Clone() Pairs {
	return Pairs{slices.Clone(p.encoded), p.count, p.hashes, maps.Clone(p.index)}
}

// Set replaces the key's value, or else adds the pair if there are fewer than most. A negative most is no limit.
// It reports whether the list has taken the pair.
func (p *Pairs) Set(pair *attribute.KeyValue, most int) bool {
	start, end := p.find(pair.Key)
	switch {
	case pair.Key == StampKey:
		// The stamp is the plug-in's to give.
		return true
	case start < end:
		p.encoded = slices.Replace(p.encoded, start, end, appendPair(nil, attributesField, *pair)...)
	case p.count == most:
		return false
	default:
		p.append(pair)
	}
	if p.index == nil && (!isScalar(&pair.Value) || p.count > mostScanned) {
		p.index = map[attribute.Key]attribute.Value{}
		for _, earlier := range p.AppendTo(nil) {
			p.index[earlier.Key] = earlier.Value
		}
	}
	if p.index != nil {
		p.index[pair.Key] = pair.Value
	}
	return true
}

func isScalar(value *attribute.Value) bool {
	kind := value.Type()
	return kind == attribute.STRING || kind == attribute.INT64 || kind == attribute.BOOL || kind == attribute.FLOAT64
}

// append writes the usual pairs, whose lengths each take one byte, without going back over them.
func (p *Pairs) append(pair *attribute.KeyValue) {
	word, bit := hashOf(pair.Key)
	p.count, p.hashes[word] = p.count+1, p.hashes[word]|bit
	var number uint64
	var text string
	var tag byte
	switch pair.Value.Type() {
	case attribute.STRING:
		text = pair.Value.AsString()
		tag, number = 1<<3|2, uint64(len(text))
	case attribute.INT64:
		tag, number = 3<<3, uint64(pair.Value.AsInt64())
	}
	valueLen := 1 + (bits.Len64(number|1)+6)/7 + len(text)
	pairLen := 2 + len(pair.Key) + 2 + valueLen
	if tag == 0 || pairLen >= 0x80 {
		p.encoded = appendPair(p.encoded, attributesField, *pair)
		return
	}
	out := append(append(p.encoded, attributesField<<3|2, byte(pairLen), 1<<3|2, byte(len(pair.Key))), pair.Key...)
	p.encoded = append(binary.AppendUvarint(append(out, 2<<3|2, byte(valueLen), tag), number), text...)
}

func hashOf(key attribute.Key) (word int, bit uint64) {
	hash := uint32(len(key))
	if last := len(key) - 1; last > 0 {
		hash |= uint32(key[last])<<8 | uint32(key[last/2])<<16 | uint32(key[0])<<24
	}
	hash = hash * 0x9e3779b1 >> 24
	return int(hash / 64), 1 << (hash % 64)
}

// find returns where the key's pair lies, which is an empty range if there is none.
func (p *Pairs) find(key attribute.Key) (start, end int) {
	if word, bit := hashOf(key); p.hashes[word]&bit == 0 {
		return 0, 0
	}
	if _, found := p.index[key]; p.index != nil && !found {
		return 0, 0
	}
	for rest := p.encoded; len(rest) > 0; start = end {
		var pair []byte
		pair, rest = cutField(rest)
		end = len(p.encoded) - len(rest)
		if name, _ := cutField(pair); string(name) == string(key) {
			return start, end
		}
	}
	return 0, 0
}

// Has reports whether the list has the key.
func (p *Pairs) Has(key attribute.Key) bool {
	start, end := p.find(key)
	return start < end
}

// Get returns the empty value if the list lacks the key.
func (p *Pairs) Get(key attribute.Key) attribute.Value {
	if p.index != nil {
		return p.index[key]
	}
	start, end := p.find(key)
	if start == end {
		return attribute.Value{}
	}
	pair, _ := cutField(p.encoded[start:end])
	_, value := cutField(pair)
	return readScalar(value)
}

// AppendTo decodes the pairs, in the order in which their keys were first set.
func (p *Pairs) AppendTo(list []attribute.KeyValue) []attribute.KeyValue {
	list = slices.Grow(list, p.count)
	for rest := p.encoded; len(rest) > 0; {
		var pair []byte
		pair, rest = cutField(rest)
		key, encoded := cutField(pair)
		value, isIndexed := p.index[attribute.Key(key)]
		if !isIndexed {
			value = readScalar(encoded)
		}
		list = append(list, attribute.KeyValue{Key: attribute.Key(key), Value: value})
	}
	return list
}

// write appends the pairs that fit, and the number of all others.
func (p *Pairs) write(out []byte, dropped, limit int) []byte {
	rest := p.encoded
	if len(out)+len(rest) <= limit {
		out, rest = append(out, rest...), nil
	}
	for len(rest) > 0 {
		_, after := cutField(rest)
		if pair := rest[:len(rest)-len(after)]; len(out)+len(pair) <= limit {
			out = append(out, pair...)
		} else {
			dropped++
		}
		rest = after
	}
	if dropped > 0 {
		out = appendNumber(out, attributesField+1, uint64(dropped))
	}
	return out
}

// cutField returns the content of the first field, and the fields after it. It takes only what this file has written.
func cutField(fields []byte) (content, rest []byte) {
	length, digits := binary.Uvarint(fields[1:])
	return fields[1+digits:][:length], fields[1+digits+int(length):]
}

// readScalar takes the field that has an AnyValue. It returns the empty value for any other type.
func readScalar(field []byte) attribute.Value {
	value, _ := cutField(field)
	if len(value) == 0 {
		return attribute.Value{}
	}
	switch value[0] >> 3 {
	case 1:
		text, _ := cutField(value)
		return attribute.StringValue(string(text))
	case 2:
		return attribute.BoolValue(value[1] != 0)
	case 3:
		number, _ := binary.Uvarint(value[1:])
		return attribute.Int64Value(int64(number))
	case 4:
		return attribute.Float64Value(math.Float64frombits(binary.LittleEndian.Uint64(value[1:])))
	}
	return attribute.Value{}
}
