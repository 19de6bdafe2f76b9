"""A request's context on its way to a greenlet, a pool or another service."""

import contextvars
import multiprocessing.pool
import random
import threading
from concurrent.futures import Future, ProcessPoolExecutor

import gevent
import gevent.queue
import pytest
from conftest import INBOUND, outlines, stamps
from opentelemetry import context as contexts
from opentelemetry import propagate
from opentelemetry.propagators.textmap import default_getter
from opentelemetry.trace import SpanKind, StatusCode, get_current_span

from backtrail_opentelemetry import pools, servers


def current_trace(*_):
    return get_current_span().get_span_context().trace_id


@pytest.mark.parametrize(
    ("make", "run"),
    [
        (multiprocessing.pool.ThreadPool, lambda pool: pool.map(current_trace, [1])[0]),
        (multiprocessing.pool.ThreadPool, lambda pool: pool.apply_async(func=current_trace).get()),
        (multiprocessing.pool.Pool, lambda pool: next(pool.imap(current_trace, [1]))),
        (multiprocessing.pool.Pool, lambda pool: pool.starmap(current_trace, [(1, 2)])[0]),
        (ProcessPoolExecutor, lambda pool: pool.submit(current_trace).result()),
    ],
)
def test_a_pools_work_is_in_the_trace_of_the_request_that_gave_it(sdk, make, run):
    with make(1) as pool:
        for _ in range(2):
            with sdk.tracer.start_as_current_span("request"):
                assert run(pool) == current_trace()
        assert run(pool) == 0


def current_span(*_):
    return get_current_span().get_span_context().span_id


def test_a_pools_work_is_under_the_span_that_gave_it_and_not_the_one_that_forked_its_worker(sdk):
    with sdk.tracer.start_as_current_span("request"), ProcessPoolExecutor(1) as pool:
        for name in ("price", "print"):
            with sdk.tracer.start_as_current_span(name):
                assert pool.submit(current_span).result() == current_span()


@pytest.mark.parametrize("make", [multiprocessing.pool.Pool, multiprocessing.pool.ThreadPool])
@pytest.mark.parametrize(
    "run",
    [
        lambda pool, note: pool.apply_async(abs, (1,), {}, note).wait(),
        lambda pool, note: pool.apply_async(abs, ("",), error_callback=note).wait(),
        lambda pool, note: pool.map_async(abs, [1], callback=note).wait(),
        lambda pool, note: pool.starmap_async(abs, [("",)], None, None, note).wait(),
    ],
)
def test_a_pools_callback_is_in_no_other_requests_trace(sdk, make, run):
    seen = []
    with make(1) as pool:
        # The pool's thread keeps a context, as it does under the stock instrumentation for threads.
        with sdk.tracer.start_as_current_span("earlier request"):
            earlier = contexts.get_current()
        pool._cache["earlier"] = type("Result", (), {"_set": lambda *_: contexts.attach(earlier)})()
        pool._outqueue.put(("earlier", 0, None))
        with sdk.tracer.start_as_current_span("request"):
            run(pool, lambda _: seen.append(current_span()))
        del pool._cache["earlier"]
    assert seen == [0]


@pytest.mark.parametrize("make", [multiprocessing.pool.Pool, multiprocessing.pool.ThreadPool])
@pytest.mark.parametrize(
    "run",
    [
        lambda pool, note: list(pool.imap(repr, map(note, [1]))),
        lambda pool, note: list(pool.imap_unordered(repr, iterable=map(note, [1]), chunksize=2)),
    ],
)
def test_an_imaps_items_are_read_in_the_trace_of_the_request_that_gave_them(sdk, make, run):
    seen = []
    with make(1) as pool, sdk.tracer.start_as_current_span("request"):
        run(pool, lambda _: seen.append(current_span()))
        assert seen == [current_span()]


def takes_new_requests():
    return servers._is_new_request({}, default_getter)


def test_a_server_in_a_pools_worker_takes_new_requests_although_its_starter_had_no_visit(sdk, monkeypatch):
    monkeypatch.setattr(type(sdk.processor), "outlet", lambda *_: None)
    sdk.processor.hub.forget()
    with multiprocessing.pool.Pool(1) as pool, sdk.tracer.start_as_current_span("start workers"):
        assert pool.apply(takes_new_requests)


def test_an_imaps_generator_keeps_its_own_span_between_items(sdk):
    def pages():
        with sdk.tracer.start_as_current_span("read") as span:
            for _ in range(3):
                yield get_current_span() is span

    with multiprocessing.pool.ThreadPool(1) as pool, sdk.tracer.start_as_current_span("request"):
        assert list(pool.imap(bool, pages())) == [True] * 3


def test_a_futures_callback_is_in_a_trace_only_if_the_request_that_added_it_calls_it(sdk):
    futures, seen = [Future() for _ in range(3)], []
    with sdk.tracer.start_as_current_span("request"):
        own = current_span()
        for future in futures:
            future.add_done_callback(lambda _: seen.append(current_span()))
        futures[0].set_result(None)
        thread = threading.Thread(target=contextvars.copy_context().run, args=[futures[1].set_result, None])
        thread.start()
        thread.join()
    with sdk.tracer.start_as_current_span("other request"):
        futures[2].set_result(None)
    assert seen == [own, 0, 0]


def send_span(results):
    results.put(current_span())


def span_of_a_spawned_process():
    spawning = multiprocessing.get_context("spawn")
    results = spawning.SimpleQueue()
    # Unpickling this installs the plug-in's hooks in the child, as `opentelemetry-instrument` would.
    child = spawning.Process(target=send_span, args=[results])
    child.hooks = type("Hooks", (), {"__reduce__": lambda _: (pools.install, ())})()
    child.start()
    child.join()
    assert child.exitcode == 0
    return results.get()


def test_a_spawned_process_does_not_keep_the_span_of_a_request_that_it_may_outlive(sdk):
    with sdk.tracer.start_as_current_span("request"):
        assert span_of_a_spawned_process() == 0


def test_a_worker_that_a_request_forks_keeps_later_jobs_out_of_its_trace(sdk):
    forking = multiprocessing.get_context("fork")
    jobs, results = forking.SimpleQueue(), forking.SimpleQueue()
    worker = forking.Process(target=lambda: results.put(jobs.get()()))
    with sdk.tracer.start_as_current_span("request"):
        first = current_trace()
        worker.start()
    with sdk.tracer.start_as_current_span("later request"):
        jobs.put(current_trace)
    worker.join()
    assert results.get() != first


def test_ids_do_not_follow_the_applications_random_seed(sdk):
    state, contexts = random.getstate(), []
    for _ in range(2):
        random.seed(0)
        with sdk.tracer.start_as_current_span("request") as span:
            contexts.append(span.get_span_context())
    random.setstate(state)
    assert contexts[0].trace_id != contexts[1].trace_id and contexts[0].span_id != contexts[1].span_id


def call():
    propagate.inject({})


def test_work_in_an_older_process_is_a_visit_under_its_requests(sdk):
    with ProcessPoolExecutor(1) as pool:
        pool.submit(call).result()
        with sdk.tracer.start_as_current_span("request"):
            pool.submit(call).result()
    begins = {words[5]: words for words in map(str.split, stamps(sdk)) if words[4] == "begin"}
    assert begins["inner"][7] == begins["entry"][1]


def test_a_span_whose_name_or_time_cannot_be_pickled_breaks_no_pool(sdk):
    class Name(str):
        def __str__(self):
            return self

    class Time(int):
        pass

    with ProcessPoolExecutor(1) as pool:
        for name in (threading.Lock(), Name("request")):
            with sdk.tracer.start_as_current_span(name, start_time=Time(1)):
                assert pool.submit(current_trace).result() == current_trace()


def test_a_pool_passes_on_arguments_and_exceptions():
    with ProcessPoolExecutor(1) as pool:
        assert pool.submit(dict, func=len, work=1).result() == {"func": len, "work": 1}
        assert isinstance(pool.submit(int, "x").exception(), ValueError)


def test_a_greenlet_gets_its_requests_span_and_none_of_the_applications_variables(sdk):
    own = contextvars.ContextVar("own", default=None)
    own.set("the request's")
    with sdk.tracer.start_as_current_span("request") as span:
        seen = gevent.spawn(lambda: (get_current_span().get_span_context(), own.get())).get()
        assert seen == (span.get_span_context(), None)


def test_a_worker_greenlet_does_not_keep_the_request_that_started_it(sdk):
    jobs, traces = gevent.queue.Queue(), gevent.queue.Queue()

    def work():
        for name in jobs:
            with sdk.tracer.start_as_current_span(name):
                traces.put(current_trace())

    with sdk.tracer.start_as_current_span("request"):
        first, worker = current_trace(), gevent.spawn(work)
        jobs.put("own job")
        assert traces.get() == first
    jobs.put("later job")
    assert traces.get() != first
    worker.kill()


def test_a_call_carries_no_second_traceparent(sdk):
    headers = {"Accept": "*/*"} | {name.title(): value for name, value in INBOUND.items()}
    with sdk.tracer.start_as_current_span("GET", kind=SpanKind.CLIENT):
        propagate.inject(headers)
    assert list(headers) == ["Accept", "traceparent", "tracestate"]


def test_a_trail_is_read_beside_a_member_that_the_sdk_refuses(sdk):
    headers = INBOUND | {"tracestate": f"a@b@c=1, {INBOUND['tracestate']}"}
    sdk.tracer.start_span("GET", propagate.extract(headers), SpanKind.SERVER).end()
    assert outlines(sdk) == [["note", "begin inner"], ["top", "end 1"]]


@pytest.mark.parametrize(("error", "replies"), [(ConnectionRefusedError(), ["reply indirect"]), (TimeoutError(), [])])
def test_a_refused_call_whose_span_ends_in_a_callback_has_a_reply(sdk, error, replies):
    with sdk.tracer.start_as_current_span("GET", kind=SpanKind.CLIENT) as span:
        propagate.inject({})
        span.record_exception(error)
        span.set_status(StatusCode.ERROR)
    assert outlines(sdk)[-1][1:-1] == replies
