package visits

import (
	"net/http"
	"strconv"
	"sync"

	"backtrail/internal/served"
)

// leaving has the responses whose handlers have returned, and whose last bytes the server has yet to write.
type leaving struct {
	sync.Mutex
	responses []leavingResponse
}

type leavingResponse struct {
	request  Request
	exchange served.Exchange
}

// AwaitOutcome is for a server with no overlay. It fails the request even after its span has ended, if the server's
// last write misses its deadline, or a middleware further out panics or answers with a 5xx.
func (r Request) AwaitOutcome(exchange served.Exchange) {
	exchange.Follow()
	r.processor.leaving.add(leavingResponse{r, exchange})
}

func (all *leaving) add(response leavingResponse) {
	all.Lock()
	defer all.Unlock()
	all.responses = append(all.responses, response)
}

func (p *Processor) lookAtLeaving() {
	defer p.guard()
	p.leaving.Lock()
	responses := p.leaving.responses
	p.leaving.responses = nil
	p.leaving.Unlock()
	for _, response := range responses {
		switch outcome := response.exchange.Outcome(); {
		case !outcome.IsOver:
			p.leaving.add(response)
		case outcome.HasTimedOut:
			response.request.EndEarly(TimedOut)
		case outcome.Status >= http.StatusInternalServerError:
			status := strconv.Itoa(outcome.Status)
			response.request.EndEarly(Cut{By: Server, ErrorType: status, Message: "a middleware further out answered " + status})
		case outcome.HasPanicked:
			response.request.EndEarly(Cut{By: Server, ErrorType: "panic", Message: "a middleware further out panicked"})
		}
	}
}
