"""Pricing: grpcio with a pool of threads, which reads Redis."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc
from redis import Redis
from redis.exceptions import RedisError
from staging import THREADS, TIMEOUT_S, StagedError, new_mark, staged

messages, services = grpc.protos_and_services("pricing.proto")
cache = Redis(host="redis", socket_timeout=TIMEOUT_S)
CODES = {code.value[0]: code for code in grpc.StatusCode}


def look_up(table: str, route: str, query: Any, context: Any) -> Any:
    try:
        with staged(route):
            found: Any = cache.mget(f"{table}:{query.key}", new_mark(query.mark))
    except StagedError as error:
        context.abort(CODES.get(error.status, grpc.StatusCode.INTERNAL), "sorry")
    except RedisError as error:
        context.abort(grpc.StatusCode.UNAVAILABLE, type(error).__name__)
    if found[0] is None:
        context.abort(grpc.StatusCode.NOT_FOUND, f"no {table}")
    return messages.Price(cents=int(found[0]))


class Pricing:
    def GetPrice(self, query: Any, context: Any) -> Any:
        return look_up("price", "/GetPrice", query, context)

    def GetDiscount(self, query: Any, context: Any) -> Any:
        return look_up("discount", "/GetDiscount", query, context)


server = grpc.server(ThreadPoolExecutor(2 * THREADS))
services.add_PricingServicer_to_server(Pricing(), server)
server.add_insecure_port("0.0.0.0:50051")
server.start()
server.wait_for_termination()
