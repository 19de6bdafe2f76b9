// Package served finds the facts of a request's end that no API gives: who cancelled its context, and what has become of
// its response and its socket. Where a version of Go lacks a field, the answer is that it does not know.
package served

import (
	"reflect"
	"sync"
)

const maxWrappers = 256

// at follows pointers and interfaces through these fields. It returns the zero Value if one is missing.
func at(value reflect.Value, names ...string) reflect.Value {
	for _, name := range names {
		if value = structIn(value); !value.IsValid() {
			break
		}
		value = value.FieldByName(name)
	}
	return value
}

func structIn(value reflect.Value) reflect.Value {
	for value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	if value.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return value
}

// address returns nil unless the field is there and has this type.
func address[T any](value reflect.Value, names ...string) *T {
	if value = at(value, names...); !value.CanAddr() || value.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(value.Addr().UnsafePointer())
}

// read returns the zero value unless the field is there and has this type.
func read[T any](value reflect.Value, names ...string) (found T) {
	if field := address[T](value, names...); field != nil {
		return *field
	}
	return found
}

// wrapped returns the value of the interface T that this one holds, or the zero value.
func wrapped[T any](outer T) (inner T) {
	value := structIn(reflect.ValueOf(outer))
	if !value.IsValid() {
		return inner
	}
	index := indexOf(value.Type(), reflect.TypeFor[T]())
	if index == nil {
		return inner
	}
	if !value.CanAddr() {
		copied := reflect.New(value.Type()).Elem()
		copied.Set(value)
		value = copied
	}
	return read[T](value.FieldByIndex(index))
}

// indexes remembers the answers of indexOf.
var indexes sync.Map

// indexOf finds the first field of the wanted type in the struct, or in one that it embeds.
func indexOf(outer, wanted reflect.Type) (index []int) {
	key := [2]reflect.Type{outer, wanted}
	if known, found := indexes.Load(key); found {
		return known.([]int)
	}
	for i := 0; i < outer.NumField() && index == nil; i++ {
		if field := outer.Field(i); field.Type == wanted {
			index = []int{i}
		} else if field.Anonymous && field.Type.Kind() == reflect.Struct && indexOf(field.Type, wanted) != nil {
			index = append([]int{i}, indexOf(field.Type, wanted)...)
		}
	}
	indexes.Store(key, index)
	return index
}
