"""An HTTPS server whose greenlets take turns in the middle of their handshakes."""

import sys
from collections.abc import Callable

import gevent
from gevent import ssl
from gevent.pywsgi import WSGIServer


def app(_: object, respond: Callable[..., object]) -> list[bytes]:
    respond("200 OK", [("Content-Length", "2")])
    return [b"ok"]


context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(sys.argv[2], sys.argv[3])
context.sni_callback = lambda *_: gevent.sleep(0.02)
WSGIServer(("127.0.0.1", int(sys.argv[1])), app, ssl_context=context, log=None).serve_forever()
