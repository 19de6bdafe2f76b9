"""The route of a FastAPI request, which its span needs before the router has run."""

from typing import Any


def patch(stock: Any) -> None:
    from fastapi.routing import APIRoute
    from starlette.routing import Route

    stock_find, plain = stock._get_route_details, (APIRoute, Route)

    def find(scope: dict[str, Any]) -> Any:
        """The stock function wraps each route, and converts the parameters of those that match."""
        if scope["type"] != "http" or scope.get("root_path"):
            return stock_find(scope)
        path = scope["path"]
        for route in scope["app"].routes:
            if type(route) not in plain:
                break
            if route.path_regex.match(path) and (not route.methods or scope["method"] in route.methods):
                return route.path
        return stock_find(scope)

    stock._get_route_details = find
