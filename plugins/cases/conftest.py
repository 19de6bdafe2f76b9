from contextlib import closing

import pytest
from fleet import Fleet
from outside import Outside
from services import COMMANDS, Service

# These fleets have no stock SDK, so a trace need not wait for one to appear.
NO_WAIT = "--coordinator-flags=--export-delay 0s"


def each(*languages):
    """Each language's cases run in one worker, which starts its service once."""
    return [pytest.param(language, marks=pytest.mark.xdist_group(language)) for language in languages]


@pytest.fixture(scope="session")
def outside():
    with closing(Outside()) as server:
        yield server


@pytest.fixture(scope="session")
def fleet(tmp_path_factory):
    with closing(Fleet(tmp_path_factory.mktemp("fleet"), len(COMMANDS) + 1, NO_WAIT)) as started:
        yield started


@pytest.fixture(scope="session")
def running(fleet):
    """Gives a language's service, on a host of its own. `peer` is a second Rust service."""
    services = {}

    def service(name):
        if name not in services or services[name].process.poll() is not None:
            host = [*COMMANDS, "peer"].index(name)
            services[name] = Service(fleet, host, name, COMMANDS.get(name, COMMANDS["rust"]))
        return services[name]

    yield service
    for started in services.values():
        started.close()


@pytest.fixture(params=each(*COMMANDS))
def service(request, running):
    return running(request.param)


@pytest.fixture(params=each("go", "java", "java_sdk"))
def rpc(request, running):
    """A service that also speaks gRPC."""
    return running(request.param)


@pytest.fixture
def peer(running):
    return running("peer")


def pytest_collection_modifyitems(items):
    """A case that kills its service runs last, so that no service starts twice."""
    items.sort(key=lambda item: "kill" in item.name)
