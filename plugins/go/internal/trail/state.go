package trail

import (
	"reflect"
	"unsafe"

	"go.opentelemetry.io/otel/trace"
)

// member is the API's private type of the same name.
type member struct{ Key, Value string }

// knowsLayout says that a TraceState is still a plain list of members.
var knowsLayout = func() bool {
	state := reflect.TypeFor[trace.TraceState]()
	return state.NumField() == 1 && state.Field(0).Type.Kind() == reflect.Slice && state.Field(0).Type.Elem().ConvertibleTo(reflect.TypeFor[member]())
}()

// WithMember puts a valid value first in the state, as its bt member. Most states have no other member, and are spared
// the API's checks.
func WithMember(state trace.TraceState, value string) trace.TraceState {
	if knowsLayout && (state.Len() == 0 || state.Len() == 1 && state.Get(Member) != "") {
		return *(*trace.TraceState)(unsafe.Pointer(&[]member{{Member, value}}))
	}
	state, _ = state.Insert(Member, value)
	return state
}
