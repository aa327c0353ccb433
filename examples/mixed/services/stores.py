"""Each thread's connections to the stores."""

import threading
from functools import cached_property
from typing import Any

import psycopg2
import pymemcache
import pymongo
import redis
from truth import SECRET


class Stores(threading.local):
    @cached_property
    def sql(self) -> Any:
        connection = psycopg2.connect(host="postgres", user="shop", dbname="postgres", password=SECRET)
        connection.autocommit = True
        return connection.cursor()

    @cached_property
    def cache(self) -> Any:
        return pymemcache.Client("memcached", default_noreply=False, timeout=2)

    @cached_property
    def redis(self) -> Any:
        return redis.Redis("redis")


stores = Stores()
shipments = pymongo.MongoClient[Any]("mongo", connect=False, socketTimeoutMS=4000).shop.shipments
