"""What the two Flask services have in common."""

import socket
import time
from typing import Any, LiteralString

from flask import Flask, request
from psycopg_pool import ConnectionPool
from staging import TIMEOUT_S, StagedError, log, orders


def make_app(name: str) -> Flask:
    app = Flask(name)
    app.add_url_rule("/healthz", "health", lambda: "ok")
    app.register_error_handler(StagedError, lambda error: ({"error": "sorry"}, error.status))
    return app


def make_pool(address: str, size: int, **options: Any) -> ConnectionPool:
    options = {"autocommit": True, **options}
    url = f"postgresql://shop@{address}/postgres?sslmode=disable"
    return ConnectionPool(url, kwargs=options, min_size=size, timeout=TIMEOUT_S, open=True)


def query(pool: ConnectionPool, statement: LiteralString, *values: object) -> list[tuple[Any, ...]]:
    """A query carries no mark, which pgbouncer would pass on. The log says who held the connection when."""
    with pool.connection() as connection:
        with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as copy:
            address, port = copy.getsockname()
        began = time.time_ns()
        try:
            for _ in range(orders().get("repeat_queries", 0)):
                connection.execute(statement, values)
            return connection.execute(statement, values).fetchall()
        finally:
            log("held", request.headers["X-Mark"], f"{address}:{port}", began, time.time_ns())
