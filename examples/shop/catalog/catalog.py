"""The catalog: a gRPC service that reads PostgreSQL."""

import asyncio
import random
import sys
from typing import Any

import asyncpg
import grpc

messages, services = grpc.protos_and_services("catalog.proto")
DELAY_SECONDS = float(sys.argv[1])


class Catalog:
    def __init__(self, database: asyncpg.Pool) -> None:
        self.database = database

    async def GetProduct(self, query: Any, context: Any) -> Any:
        return (await self.find(query, context, 1))[0]

    async def Search(self, query: Any, context: Any) -> Any:
        return messages.Products(products=await self.find(query, context, 3))

    async def find(self, query: Any, context: Any, count: int) -> list[Any]:
        statement = "SELECT id, name, $3::text FROM products WHERE id >= $1 ORDER BY id LIMIT $2"
        try:
            rows = await self.database.fetch(statement, query.id, count, f"{query.visit}.1")
        except asyncpg.PostgresError as error:
            await context.abort(grpc.StatusCode.INTERNAL, str(error))
        # Stands for the slow work that keeps hundreds of requests open in the storefront.
        await asyncio.sleep(DELAY_SECONDS * random.lognormvariate(0, 0.5))
        return [messages.Product(id=row["id"], name=row["name"]) for row in rows]


async def keep_session(_: asyncpg.Connection) -> None:
    """No query changes the session, so the pool need not reset it."""


async def serve() -> None:
    database = await asyncpg.create_pool(host="database", user="shop", database="postgres", reset=keep_session)
    server = grpc.aio.server()
    services.add_CatalogServicer_to_server(Catalog(database), server)
    server.add_insecure_port("0.0.0.0:50051")
    await server.start()
    await server.wait_for_termination()


asyncio.run(serve())
