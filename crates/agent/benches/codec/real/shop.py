"""One small shop, as a Flask and as a FastAPI service, each with SQL and a call to another service."""

import os
import uuid

import fastapi
import flask
import requests
import sqlalchemy

ENGINE = sqlalchemy.create_engine(f"sqlite:///{os.environ['SHOP_DATABASE']}")
COLUMNS = [
    "id",
    "customer",
    "status",
    "weight_grams",
    "origin",
    "destination",
    "carrier",
    "currency",
    "amount_cents",
    "created_at",
    "updated_at",
]
with ENGINE.begin() as setup:
    for name in ("orders", "parcels", "invoices"):
        setup.exec_driver_sql(f"CREATE TABLE IF NOT EXISTS {name} ({', '.join(COLUMNS)})")


def select(table: str, condition: str, *values: str) -> None:
    columns = ", ".join(f"{table}.{column} AS {table}_{column}" for column in COLUMNS)
    with ENGINE.connect() as connection:
        connection.exec_driver_sql(f"SELECT {columns} FROM {table} WHERE {condition} LIMIT 50", values)


def order(order_id: str) -> dict[str, str]:
    for table in ("orders", "parcels", "invoices"):
        select(table, f"{table}.id = ?", order_id)
    requests.get(f"{os.environ['SHOP_PEER']}/rates/{uuid.uuid4()}?weight={int(order_id[:3], 16)}", timeout=10)
    if order_id.startswith("0"):
        raise KeyError(f"order {order_id} has no tariff")
    return {"id": order_id}


def search(customer: str) -> dict[str, str]:
    # Many services put their values into the statement.
    select("orders", f"customer = '{customer}' AND id != '{uuid.uuid4()}' ORDER BY created_at DESC")
    return {"customer": customer}


flask_app, fastapi_app = flask.Flask("shop"), fastapi.FastAPI()
flask_app.get("/orders/<order_id>")(order)
flask_app.get("/customers/<customer>/orders")(search)
fastapi_app.get("/orders/{order_id}")(order)
fastapi_app.get("/customers/{customer}/orders")(search)
