"""Orders: Flask under gunicorn's synchronous workers, with a query for each row, through pgbouncer."""

from flask import request
from flask.typing import ResponseReturnValue
from flask_service import make_app, make_pool, query
from staging import staged

app = make_app(__name__)
# pgbouncer hands each transaction any connection, so statements cannot stay prepared.
pool = make_pool("pgbouncer:6432", 1, prepare_threshold=None)


@app.get("/orders/<customer>")
def list_orders(customer: str) -> ResponseReturnValue:
    with staged(request.path):
        numbers = query(pool, "SELECT number FROM orders WHERE customer = %s", customer)
        totals = [query(pool, "SELECT cents FROM orders WHERE number = %s", number)[0][0] for (number,) in numbers]
    return {"totals": totals}
