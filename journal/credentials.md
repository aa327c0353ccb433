# Credentials

## Problem

Traces show a company's whole call graph, and 2,400 agents hold a credential each, so an agent's must not read. Setting
up has to be one command, a browser must get in, and keys must change without a stop.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Between nodes | A shared secret; mutual TLS | Mutual TLS from the cluster's own authority. Only nodes get certificates, so having one is the whole check. On loopback it takes 1 MiB calls from 1,490 to 700 MB/s |
| Clients | Client certificates; tokens | Tokens. Browsers, curl and Prometheus all send a Basic password or a bearer token, and no login page or session is needed. Nodes hold only digests |
| Expiry | Dated certificates; none | None. Nothing here renews them, so a date would be a planned outage, and a clock jump an unplanned one |
| Changing keys | One step with restarts; three steps, read while running | Three. Every node must trust the new authority before any shows it, and all must show it before the old is dropped |
| Cryptography | aws-lc, with post-quantum key exchange; ring | ring. aws-lc did build with only a C compiler, but an empty program on it took 135 s of CPU, and every user builds from source. rustls marks ring deprecated for this reason, so expect to revisit it |

A withdrawn key would have lived on in open connections, so a node closes its peer connections whenever its file
changes.

## Checked with real clients

Headless Chromium logged in as a reader and showed the UI. From a page on another port, its read and its blind `POST`
were both refused. Python with strict certificate checks and curl accept the certificates.

## Wrong guess

hyper's `max_buf_size` looked like a limit on headers. With it at 64 KiB, curl got a 100 KB header through, so the gate
now counts for itself.
