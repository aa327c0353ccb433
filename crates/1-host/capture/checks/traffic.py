"""Real servers, and real clients that put them through each protocol's corners."""

import shutil
import sys
from pathlib import Path

from common import start_nginx
from harness.sandbox import Host, Process, run
from harness.servers import make_certificate, psql, start_postgres, start_redis

HTTP1, HTTP2, GRPC, REDIS, POSTGRES, MYSQL, TLS = 8001, 8002, 50051, 6379, 5432, 3306, 8443
GRPC_PEERS = Path(__file__).with_name("grpc_peers.py")
TLS_CALLS = 2 * (20 + 3)


def start_servers(host: Host) -> None:
    folder = host.folder
    (folder / "big").write_bytes(bytes(range(256)) * 4000)
    certificate, key = make_certificate("localhost", folder)
    start_nginx(
        host,
        HTTP1,
        f"""server {{
            listen {HTTP1}; listen [::1]:{HTTP1}; listen {HTTP2} http2; listen {TLS} ssl http2;
            ssl_certificate {certificate}; ssl_certificate_key {key}; ssl_protocols TLSv1.2 TLSv1.3;
            root {folder}; gzip on; gzip_types *; client_max_body_size 0;
            location /ok {{ return 200 "CANARY"; }}
            location /empty {{ return 204; }}
            location /broken {{ return 503; }}
        }}""",
    )
    start_redis(host)
    start_postgres(host, "ssl=off")
    start_mysql(host)


def start_mysql(host: Host, *settings: str) -> Process:
    data = host.folder / "mysql"
    options = ("--no-defaults", f"--datadir={data}", f"--tmpdir={data}", "--user=mysql", "--innodb-log-file-size=8M")
    if not data.exists():
        data.mkdir()
        shutil.chown(data, "mysql")
        run("mariadb-install-db", *options, "--auth-root-authentication-method=normal")
    files = (f"--socket={data}/socket", f"--pid-file={data}/pid")
    return host.serve("mysql", MYSQL, "mariadbd", *options, *files, *settings).wait_to_say("ready for connections")


def talk_http(host: Host) -> None:
    paths = ["/ok?key=CANARY", "/big", "/empty", "/broken", "/missing/7", "/ok"]
    upload = ("--data-binary", f"@{host.folder}/big")
    chunked = (*upload, "--header", "Transfer-Encoding: chunked")
    for options in [(), ("--compressed",), ("--head",), ("--http1.0", "--compressed"), upload, chunked]:
        # curl breaks off an upload that is refused, and tshark shows no request that is not whole.
        accepted = ["/ok", "/empty"] if "--data-binary" in options else paths
        for address in ["127.0.0.1", "[::1]"]:
            urls = [word for path in accepted for word in (f"http://{address}:{HTTP1}{path}", "-o", "/dev/null")]
            host.run("curl", "--silent", "--user", "me:CANARY", *options, *urls)
    for port, options in [(HTTP1, ("--h1",)), (HTTP2, ()), (HTTP2, ("--header", f"x-long: {'CANARY' * 400}"))]:
        host.run(
            "h2load", "-n", 300, "-c", 3, "-m", 10, *options, *(f"http://127.0.0.1:{port}{path}" for path in paths)
        )
    host.run("nghttp", "--null-out", "--continuation", "--padding=30", f"http://127.0.0.1:{HTTP2}/ok")


def talk_grpc(host: Host) -> None:
    host.run(sys.executable, GRPC_PEERS)


def talk_tls(host: Host) -> None:
    url = f"https://localhost:{TLS}"
    for version in [("--tls-max", "1.2"), ("--tlsv1.3",)]:
        curl = ("curl", "--silent", "--cacert", f"{host.folder}/localhost.crt", *version)
        host.run(*curl, "--http1.1", f"{url}/ok?[1-20]")
        for _ in range(3):
            host.run(*curl, "--http1.1", f"{url}/big", "-o", "/dev/null")
        host.run(*curl, "--http2", f"{url}/ok?[1-20]")
    host.run("nghttp", "--null-out", "--multiply=3", f"{url}/ok")


def talk_redis(host: Host) -> None:
    for options in [("-P", 16), ("-d", 100_000, "-t", "set,get")]:
        host.run("redis-benchmark", "-n", 64, "-c", 2, *options)
    commands = "AUTH u CANARY\nSET a CANARY\nINCR a\nHSET h f 1\nHGETALL h\nMULTI\nINCR b\nEXEC\nBLPOP none 0.1\n"
    for version in ["-2", "-3"]:
        host.run("redis-cli", version, input=commands)


def talk_postgres(host: Host) -> None:
    where = ("--host=127.0.0.1", "--username=shop", "postgres")
    host.run("pgbench", "--initialize", *where)
    for mode in ["simple", "extended", "prepared"]:
        host.run("pgbench", "--no-vacuum", "--transactions=20", "--client=2", f"--protocol={mode}", *where)
    pipeline = "\\startpipeline\nSELECT 1;\nSELECT 'CANARY';\n\\endpipeline\n"
    host.run("pgbench", "--no-vacuum", "--transactions=5", "--protocol=extended", "--file=-", *where, input=pipeline)
    statements = ["SELECT * FROM pgbench_accounts", "SELECT 'CANARY'::int", "COPY pgbench_tellers TO STDOUT", "oops"]
    psql(host, *(f"--command={statement}" for statement in statements), check=False)


def talk_mysql(host: Host) -> None:
    bench = ("sysbench", "oltp_read_write", "--mysql-host=127.0.0.1", "--mysql-user=root", "--mysql-db=test")
    host.run(*bench, "--table-size=5000", "prepare")
    for mode in ["auto", "disable"]:
        host.run(*bench, "--table-size=5000", "--events=20", f"--db-ps-mode={mode}", "run")
    (host.folder / "rows").write_text("1\n2\n")
    script = f"""SELECT * FROM sbtest1; SELECT CANARY; CREATE TABLE t (a INT); SELECT * FROM t; SELECT '', NULL;
        LOAD DATA LOCAL INFILE '{host.folder}/rows' INTO TABLE t;
        DELIMITER //
        CREATE PROCEDURE p() BEGIN SELECT 1; SELECT 2; END // CALL p() // SHOW TABLES //"""
    host.run("mariadb", "--no-defaults", "--host=127.0.0.1", "--user=root", "--force", "test", input=script)


def talk(host: Host) -> None:
    for conversation in [talk_http, talk_grpc, talk_tls, talk_redis, talk_postgres, talk_mysql]:
        conversation(host)
