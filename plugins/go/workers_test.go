package backtrail

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"backtrail/btgrpc"
)

func stacks() string {
	var all strings.Builder
	pprof.Lookup("goroutine").WriteTo(&all, 2)
	return all.String()
}

// isWaiting tells whether a function of the test waits to "send" or to "receive" on a channel.
func isWaiting(t *testing.T, to string) bool {
	test, _, _ := strings.Cut(t.Name(), "/")
	return regexp.MustCompile(`\[chan ` + to + `\]:\nbacktrail\.` + test + `\.func`).MatchString(stacks())
}

func TestAWorkersCallWithNoContextLeavesAGapOnlyWhileItsGiverIsOpen(t *testing.T) {
	needOverlay(t)
	agent, api, jobs, done := start(t), elsewhere(t, http.NotFoundHandler()), make(chan bool), make(chan bool, 1)
	defer close(jobs)
	go func() {
		for range jobs {
			fetch(context.Background(), &http.Transport{}, api)
			done <- true
		}
	}()
	require.Eventually(t, func() bool { return isWaiting(t, "receive") }, time.Minute, time.Millisecond)
	rawResponse(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { jobs <- true; <-done }))
	agent.last()
	jobs <- true
	<-done
	assert.Equal(t, 1, strings.Count(agent.log(), "call request"))
}

func TestATimersCallWithNoContextLeavesAGap(t *testing.T) {
	needOverlay(t)
	agent, api, done := start(t), elsewhere(t, http.NotFoundHandler()), make(chan bool)
	rawResponse(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		time.AfterFunc(time.Millisecond, func() { fetch(context.Background(), http.DefaultTransport, api); close(done) })
		<-done
	}))
	agent.last()
	assert.Contains(t, agent.log(), "call request")
}

// gapsOfJob counts a request's gaps. It queues a job, which a worker takes once isQueued, and waits for the job's call.
func gapsOfJob(t *testing.T, queue func(), isQueued func() bool, take func()) int {
	needOverlay(t)
	agent, api, done := start(t), elsewhere(t, http.NotFoundHandler()), make(chan bool)
	go func() {
		for !isQueued() {
			time.Sleep(time.Millisecond)
		}
		take()
		fetch(context.Background(), &http.Transport{}, api)
		close(done)
	}()
	rawResponse(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { queue(); <-done }))
	agent.last()
	return strings.Count(agent.log(), "call request")
}

func TestAJobThatWaitedInAChannelLeavesAGap(t *testing.T) {
	var jobs chan int
	never := make(chan int)
	for name, way := range map[string]struct {
		size, ahead int
		queue, take func()
	}{
		"in the buffer":      {3, 1, func() { jobs <- 1 }, func() { <-jobs; <-jobs }},
		"with no buffer":     {0, 0, func() { jobs <- 1 }, func() { <-jobs }},
		"behind a full one":  {1, 1, func() { jobs <- 1 }, func() { <-jobs; <-jobs }},
		"chosen by a select": {1, 0, func() { selectSend(jobs, never) }, func() { selectReceive(jobs, never) }},
	} {
		t.Run(name, func(t *testing.T) {
			jobs = make(chan int, way.size)
			for range way.ahead {
				jobs <- 0
			}
			isQueued := func() bool { return len(jobs) > way.ahead || isWaiting(t, "send") }
			assert.Equal(t, 1, gapsOfJob(t, way.queue, isQueued, way.take))
		})
	}
}

func selectSend(jobs, other chan int) {
	select {
	case jobs <- 1:
	case <-other:
	}
}

func selectReceive(jobs, other chan int) {
	select {
	case <-jobs:
	case <-other:
	}
}

func TestAWorkersOwnJobAheadOfARequestsLeavesNoGap(t *testing.T) {
	jobs := make(chan string, 2)
	jobs <- "refresh"
	assert.Zero(t, gapsOfJob(t, func() { jobs <- "quote" }, func() bool { return len(jobs) == 2 }, func() { <-jobs }))
}

func TestAWorkerKeepsItsJobThoughItTakesFromAPoolWhatAnEndedRequestPutBack(t *testing.T) {
	needOverlay(t)
	agent, api, jobs, pool := start(t), elsewhere(t, http.NotFoundHandler()), make(chan chan bool), make(chan int, 1)
	go func() {
		done := <-jobs
		<-pool
		fetch(context.Background(), &http.Transport{}, api)
		close(done)
	}()
	rawResponse(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { pool <- 1 }))
	agent.last()
	require.Eventually(t, func() bool { return isWaiting(t, "receive") }, time.Minute, time.Millisecond)
	rawResponse(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { done := make(chan bool); jobs <- done; <-done }))
	agent.waitFor("call request")
}

// actor is a goroutine that does one step at a time. Its steps come through memory, so that they carry no mark.
type actor struct {
	id string
	// ctx is a handler's.
	ctx     context.Context
	next    atomic.Pointer[func()]
	hasLeft atomic.Bool
}

func until(holds func() bool) {
	for !holds() {
		time.Sleep(time.Millisecond)
	}
}

func (a *actor) run() {
	a.id = strings.Fields(string(debug.Stack()))[1]
	for ; !a.hasLeft.Load(); time.Sleep(time.Millisecond) {
		if step := a.next.Load(); step != nil {
			(*step)()
			a.next.Store(nil)
		}
	}
}

func (a *actor) settle() { until(func() bool { return a.next.Load() == nil }) }

func (a *actor) do(step func()) { a.settle(); a.next.Store(&step); a.settle() }

// blockIn returns once the step waits on a channel.
func (a *actor) blockIn(step func()) {
	a.do(func() {})
	a.next.Store(&step)
	until(func() bool { return strings.Contains(stacks(), "goroutine "+a.id+" [chan ") })
}

// play has named requests, which stay open until it ends them, and workers.
type play struct {
	t     *testing.T
	agent *fakeAgent
	api   string
	names sync.Map
}

func newPlay(t *testing.T) *play {
	needOverlay(t)
	return &play{t: t, agent: start(t), api: elsewhere(t, http.NotFoundHandler())}
}

func (p *play) worker() *actor {
	worker := &actor{}
	p.t.Cleanup(func() { worker.hasLeft.Store(true) })
	go worker.run()
	return worker
}

func (p *play) request(name string) (handler *actor, end func()) {
	handler = &actor{}
	var served sync.WaitGroup
	served.Go(func() {
		Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			p.names.Store(trace.SpanContextFromContext(r.Context()).TraceID(), name)
			handler.ctx = r.Context()
			handler.run()
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
	})
	end = func() { handler.hasLeft.Store(true); served.Wait() }
	p.t.Cleanup(end)
	handler.do(func() {})
	return handler, end
}

// hand passes a value on a new channel, in one of the ways.
func hand(way string, from, to *actor) {
	values := make(chan int, map[string]int{"queued": 1}[way])
	send, receive := func() { values <- 1 }, func() { <-values }
	switch way {
	case "awaited":
		to.blockIn(receive)
		from.do(send)
	case "blocked":
		from.blockIn(send)
		to.do(receive)
	case "queued":
		from.do(send)
		to.do(receive)
	}
	from.settle()
	to.settle()
}

var ways = []string{"awaited", "blocked", "queued"}

// gapsAfterCall has the worker make a call with no context. It returns a request's name for each gap so far.
func (p *play) gapsAfterCall(worker *actor, transport http.RoundTripper) (names []string) {
	worker.do(func() { fetch(context.Background(), transport, p.api) })
	for _, span := range p.agent.spans() {
		name, _ := p.names.Load(trace.TraceID(span.TraceId))
		for range strings.Count(span.Attributes[0].Value.GetStringValue(), "call request") {
			names = append(names, fmt.Sprint(name))
		}
	}
	return names
}

func TestEachOpenRequestThatMayOwnAJobGetsTheGap(t *testing.T) {
	for _, job := range ways {
		for _, object := range ways {
			for _, onward := range append(ways, "none") {
				t.Run(job+" job, "+object+" object, "+onward+" onward", func(t *testing.T) {
					p := newPlay(t)
					worker, last := p.worker(), p.worker()
					a, _ := p.request("A")
					b, _ := p.request("B")
					p.request("bystander")
					hand(job, a, worker)
					if hand(object, b, worker); onward == "none" {
						last = worker
					} else {
						hand(onward, worker, last)
					}
					assert.ElementsMatch(t, []string{"A", "B"}, p.gapsAfterCall(last, &http.Transport{}))
				})
			}
		}
	}
}

func TestEndedRequestsDisplaceNoJobAcrossStages(t *testing.T) {
	for _, way := range ways {
		t.Run(way, func(t *testing.T) {
			p, pool := newPlay(t), make(chan int, 8)
			for range cap(pool) {
				b, end := p.request("B")
				b.do(func() { pool <- 1 })
				end()
			}
			holder, _ := p.request("A")
			for range 2 {
				stage := p.worker()
				hand(way, holder, stage)
				stage.do(func() { <-pool; <-pool; <-pool; <-pool })
				holder = stage
			}
			assert.Equal(t, []string{"A"}, p.gapsAfterCall(holder, &http.Transport{}))
		})
	}
}

func TestNoNumberOfQueuedValuesDisplacesTheRequestThatWokeAWorker(t *testing.T) {
	p := newPlay(t)
	first, second := p.worker(), p.worker()
	a, _ := p.request("A")
	hand("awaited", a, first)
	for range 8 {
		b, _ := p.request("B")
		hand("queued", b, first)
	}
	hand("awaited", first, second)
	assert.Contains(t, p.gapsAfterCall(second, &http.Transport{}), "A")
}

func TestLateWorkKeepsItsGapAndPassesOnAnotherRequestsJob(t *testing.T) {
	p := newPlay(t)
	var late *actor
	a, end := p.request("A")
	a.do(func() { late = p.worker() })
	end()
	b, _ := p.request("B")
	hand("queued", b, late)
	next := p.worker()
	hand("queued", late, next)
	assert.Equal(t, []string{"B"}, p.gapsAfterCall(next, &http.Transport{}))
	assert.Equal(t, []string{"B", "A"}, p.gapsAfterCall(late, &http.Transport{}))
}

func TestAHandlerThatTakesFromAPoolGivesNoOtherRequestAGap(t *testing.T) {
	p := newPlay(t)
	worker := p.worker()
	a, _ := p.request("A")
	b, _ := p.request("B")
	hand("queued", b, a)
	assert.Equal(t, []string{"A"}, p.gapsAfterCall(a, &http.Transport{}))
	hand("queued", a, worker)
	assert.NotContains(t, p.gapsAfterCall(worker, &http.Transport{}), "B")
}

func TestAPollerThatSharesAConnectionAndASemaphoreWithARequestLeavesNoGap(t *testing.T) {
	p, shared, semaphore := newPlay(t), &http.Transport{}, make(chan struct{}, 1)
	poller := p.worker()
	a, _ := p.request("A")
	a.do(func() { fetch(a.ctx, Transport(shared), p.api); semaphore <- struct{}{} })
	poller.do(func() { <-semaphore })
	p.gapsAfterCall(poller, shared)
	// The one call is the request's own.
	assert.Equal(t, []string{"A"}, p.gapsAfterCall(poller, shared))
}

func TestAWorkersLaterCallsAddNoGapsToALongRequest(t *testing.T) {
	p := newPlay(t)
	worker := p.worker()
	a, _ := p.request("A")
	hand("queued", a, worker)
	p.gapsAfterCall(worker, &http.Transport{})
	assert.Equal(t, []string{"A"}, p.gapsAfterCall(worker, &http.Transport{}))
}

func TestAWorkerThatNoOpenRequestHasUsedLeavesNoGap(t *testing.T) {
	for _, way := range ways {
		t.Run(way, func(t *testing.T) {
			p := newPlay(t)
			scheduler, worker := p.worker(), p.worker()
			p.request("bystander")
			a, end := p.request("A")
			hand(way, a, scheduler)
			end()
			hand(way, scheduler, worker)
			assert.Empty(t, p.gapsAfterCall(worker, &http.Transport{}))
		})
	}
}

// queueThenPool returns a worker that has taken the request's job, and then a value from each of so many open requests.
func (p *play) queueThenPool(request *actor, others int) *actor {
	worker := p.worker()
	hand("queued", request, worker)
	for range others {
		b, _ := p.request("B")
		hand("queued", b, worker)
	}
	return worker
}

func TestAQueuedJobOutlastsValuesOfTwoOtherOpenRequests(t *testing.T) {
	p := newPlay(t)
	a, _ := p.request("A")
	assert.ElementsMatch(t, []string{"A", "B", "B"}, p.gapsAfterCall(p.queueThenPool(a, 2), &http.Transport{}))
}

func TestKnownIssueOfAQueuedJobsCallWithNoContext(t *testing.T) {
	var hasJob atomic.Bool
	lacksGap := func(t *testing.T, hasGap bool) {
		knownIssue("a_queued_go_jobs_call_with_no_context_leaves_a_gap", t, hasGap)
	}
	lacksGap(t, gapsOfJob(t, func() { hasJob.Store(true) }, hasJob.Load, func() {}) > 0)

	for name, workerOf := range map[string]func(p *play, a *actor, end func()) *actor{
		"the request has ended": func(p *play, a *actor, end func()) *actor {
			defer end()
			return p.queueThenPool(a, 0)
		},
		"three other requests follow": func(p *play, a *actor, _ func()) *actor { return p.queueThenPool(a, 3) },
		"an open request has started the worker": func(p *play, a *actor, _ func()) (worker *actor) {
			b, _ := p.request("B")
			b.do(func() { worker = p.worker() })
			hand("awaited", a, worker)
			return worker
		},
		"the worker sets a timer": func(p *play, a *actor, _ func()) *actor {
			timer := &actor{}
			p.t.Cleanup(func() { timer.hasLeft.Store(true) })
			p.queueThenPool(a, 0).do(func() { time.AfterFunc(0, timer.run) })
			return timer
		},
	} {
		for client, transport := range map[string]http.RoundTripper{"bare": &http.Transport{}, "traced": Transport(nil)} {
			t.Run(name+", "+client, func(t *testing.T) {
				p := newPlay(t)
				a, end := p.request("A")
				lacksGap(t, slices.Contains(p.gapsAfterCall(workerOf(p, a, end), transport), "A"))
			})
		}
	}
}

func listenForRPCs(t *testing.T) string {
	server, listener := grpc.NewServer(), httptest.NewUnstartedServer(nil).Listener
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// gapsOf counts the calls that the named request has recorded.
func (p *play) gapsOf(request string) (count int) {
	for _, span := range p.agent.spans() {
		if name, _ := p.names.Load(trace.TraceID(span.TraceId)); name == request {
			count += strings.Count(span.Attributes[0].Value.GetStringValue(), "call request")
		}
	}
	return count
}

func TestACallThatHasLostItsContextLeavesAGapThoughItIsTraced(t *testing.T) {
	under := func(options ...trace.SpanStartOption) func(*play) {
		return func(p *play) {
			ctx, span := p.agent.tracer.Start(context.Background(), "job", options...)
			defer span.End()
			fetch(ctx, Transport(nil), p.api)
		}
	}
	through := func(transport http.RoundTripper) func(*play) {
		return func(p *play) { fetch(context.Background(), transport, p.api) }
	}
	link := trace.Link{SpanContext: trace.NewSpanContext(trace.SpanContextConfig{TraceID: trace.TraceID{1}, SpanID: trace.SpanID{1}})}
	for name, test := range map[string]struct {
		gaps int
		call func(*play)
	}{
		"bare":         {1, through(&http.Transport{})},
		"Transport":    {1, through(Transport(nil))},
		"otelhttp":     {1, func(p *play) { through(otelhttp.NewTransport(Transport(nil)))(p) }},
		"under a span": {1, under()},
		"after its span": {1, func(p *play) {
			ctx, span := p.agent.tracer.Start(context.Background(), "job")
			span.End()
			fetch(ctx, Transport(nil), p.api)
		}},
		"gRPC": {1, func(p *play) {
			connection, err := grpc.NewClient(listenForRPCs(p.t), append(btgrpc.DialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()))...)
			if assert.NoError(p.t, err) {
				defer connection.Close()
				health.NewHealthClient(connection).Check(context.Background(), &health.HealthCheckRequest{})
			}
		}},
		"a new root":    {0, under(trace.WithNewRoot())},
		"a linked root": {0, under(trace.WithLinks(link))},
		"a message":     {0, under(trace.WithSpanKind(trace.SpanKindConsumer))},
		"a query":       {0, under(trace.WithAttributes(attribute.String("db.system", "couchdb"), attribute.String("server.address", "127.0.0.1")))},
		"an export": {0, func(p *play) {
			request, _ := http.NewRequest(http.MethodPost, p.api, nil)
			request.Header.Set("User-Agent", "OTel OTLP Exporter Go")
			if response, err := Transport(nil).RoundTrip(request); assert.NoError(p.t, err) {
				response.Body.Close()
			}
		}},
	} {
		for _, who := range []string{"handler", "late goroutine", "worker", "poller"} {
			t.Run(name+" in a "+who, func(t *testing.T) {
				p, gaps := newPlay(t), test.gaps
				caller := p.worker()
				a, end := p.request("A")
				p.request("bystander")
				switch who {
				case "handler":
					caller = a
				case "late goroutine":
					a.do(func() { caller = p.worker() })
					end()
				case "worker":
					hand("queued", a, caller)
				case "poller":
					gaps = 0
				}
				caller.do(func() { test.call(p) })
				assert.Equal(t, gaps, p.gapsOf("A"))
				assert.Zero(t, p.gapsOf("bystander"))
			})
		}
	}
}
