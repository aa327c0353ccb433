"""An SMTP server and its client: `mail.py serve PORT CERTIFICATE KEY`, and `mail.py send PORT`."""

import contextlib
import smtplib
import ssl
import sys
import time
from typing import Any

from aiosmtpd.controller import Controller
from aiosmtpd.smtp import AuthResult

HOST, PORT = "127.0.0.1", int(sys.argv[2])
ADDRESS = "CANARY@shop.test"


class Mailboxes:
    async def handle_RCPT(self, _server: Any, _session: Any, envelope: Any, address: str, _options: Any) -> str:
        if address != ADDRESS:
            return f"452 {address} is full" if address.startswith("full") else f"550 {address} is unknown"
        envelope.rcpt_tos.append(address)
        return "250 OK"


def authenticate(_server: Any, _session: Any, _envelope: Any, _mechanism: str, login: Any) -> AuthResult:
    return AuthResult(success=login.password == b"CANARY", handled=False)


def serve() -> None:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(sys.argv[3], sys.argv[4])
    settings: dict[str, Any] = {"tls_context": tls, "authenticator": authenticate, "auth_require_tls": False}
    Controller(Mailboxes(), HOST, PORT, server_hostname="mx.test", **settings).start()
    print("serving", flush=True)
    time.sleep(3600)


def send() -> None:
    with smtplib.SMTP(HOST, PORT, "CANARY.test") as client:
        client.ehlo()
        client.user, client.password = "CANARY", "not CANARY"
        with contextlib.suppress(smtplib.SMTPAuthenticationError):
            client.auth("LOGIN", client.auth_login, initial_response_ok=False)
        client.login("CANARY", "CANARY")
        client.sendmail(ADDRESS, [ADDRESS, f"full.{ADDRESS}"], "CANARY\n.\nQUIT\n" * 20_000)
        # smtplib does not pipeline by itself.
        envelope = f"MAIL FROM:<{ADDRESS}>\r\nRCPT TO:<no.{ADDRESS}>\r\nRCPT TO:<{ADDRESS}>\r\nDATA\r\n"
        for group, codes in [(envelope, [250, 550, 250, 354]), ("CANARY\r\n.\r\nRSET\r\n", [250, 250])]:
            client.send(group)
            assert [client.getreply()[0] for _ in codes] == codes
    with smtplib.SMTP(HOST, PORT, "CANARY.test") as client:
        client.starttls()
        client.sendmail(ADDRESS, [ADDRESS], "CANARY")


{"serve": serve, "send": send}[sys.argv[1]]()
