package backtrail

import (
	"net/http"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
)

// made keeps a channel from being optimised away.
var made any

func TestAChannelForOneReplyTakesNoMoreAllocationsThanWithoutTheOverlay(t *testing.T) {
	assert.InDelta(t, 1, testing.AllocsPerRun(1000, func() { made = make(chan struct{}) }), 0)
	assert.InDelta(t, 1, testing.AllocsPerRun(1000, func() { made = make(chan int, 1) }), 0)
	assert.InDelta(t, 2, testing.AllocsPerRun(1000, func() { made = make(chan error, 1) }), 0)
}

func benchmarkMake[T any](size int) func(*testing.B) {
	return func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			made = make(chan T, size)
		}
	}
}

// Run this with the overlay and without it.
func BenchmarkChannels(b *testing.B) {
	b.Run("make done", benchmarkMake[struct{}](0))
	b.Run("make 1 int", benchmarkMake[int](1))
	b.Run("make 1 error", benchmarkMake[error](1))
	b.Run("make 64 ints", benchmarkMake[int](64))
	b.Run("send and receive in a request", func(b *testing.B) {
		if server, isOverlaid := any(&http.Server{}).(overlaid); isOverlaid {
			server.BacktrailSetMark(unsafe.Pointer(new(uint32)))
		}
		values := make(chan int, 64)
		for b.Loop() {
			values <- 1
			<-values
		}
	})
}
