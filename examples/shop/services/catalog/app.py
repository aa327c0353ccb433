"""The catalog: Flask under gunicorn's threads, with a pool of connections that is smaller than they are many."""

from flask import request
from flask.typing import ResponseReturnValue
from flask_service import make_app, make_pool, query
from staging import THREADS, staged

app = make_app(__name__)
pool = make_pool("database:5432", min(THREADS // 2, 32))


def row_of(public_id: int) -> int:
    """Public ids do not give the table's keys away, so no query holds a value of its request."""
    return public_id * 7919 % 20_000


@app.get("/products/<int:product>")
def show_product(product: int) -> ResponseReturnValue:
    with staged(request.path):
        rows = query(pool, "SELECT name, sku FROM products WHERE id = %s", row_of(product))
    if product % 50 == 0:
        return {"error": "no longer sold"}, 404
    return {"sku": rows[0][1], "name": rows[0][0]}


@app.get("/categories/<int:category>")
def show_category(category: int) -> ResponseReturnValue:
    with staged(request.path):
        rows = query(pool, "SELECT sku FROM products WHERE id >= %s ORDER BY id LIMIT 20", row_of(category))
    return {"skus": [sku for (sku,) in rows]}


@app.get("/featured")
def show_featured() -> ResponseReturnValue:
    with staged(request.path):
        ((count,),) = query(pool, "SELECT count(*) FROM products WHERE id < 200")
        rows = query(pool, "SELECT name FROM products ORDER BY id DESC LIMIT 5")
    return {"count": count, "names": [name for (name,) in rows]}
