# A service's name comes only from a place that holds one

## The problem

`java -jar ledger.war -password Canary77` gave spans of the service `Canary77`. The old code searched the whole command line for a word that *looked*
like a script, a class, a module or a configuration file. `.war` was not in its list of endings, so it searched on.

## Options

| Option | Verdict |
| --- | --- |
| Add `.war`, and stop after `-jar` | Mends one line. `node --token x.js`, `gunicorn --env user:pass`, `python -c pass -m x`, `java @file X` and `oauth2-proxy --cookie-secret x.json` are the same search |
| Hide values after options such as `--password` | A list of what is secret is never complete, and operands have no option |
| Hide words that look random | `Canary77` does not |
| Use no argument at all | Safe, but every Python service of a host is then `python3` |
| **Read the line by the runtime's grammar** | Chosen. Each runtime lists its options with values. The first operand is what runs, and nothing after it is read unless it is a known server |

The hard case is an option that is in no list. In `node --new x.js y.js`, either word may be the script and the other a secret, so the reading ends
and the folder names the service. A server with one operand, such as gunicorn, is read on with the option taken to have a value: at worst its app is missed.
Java's launcher has only five options with one dash and a separate value, so all other such options are flags.

The `procfs` crate drops empty arguments, which made `java -cp "" Main secret` read as `-cp Main secret`. The line is now read directly.

## Kubernetes

The namespace could be a label alone. But every sum, model and verdict is keyed by the service's name, so staging's errors would still count against
production. It is therefore part of the name, as in the cluster's DNS, also for a declared name: one manifest sets the same `OTEL_SERVICE_NAME` in both.
Asking the API server would need a token and a role. The kubelet's folder of logs has namespace, name and UID with neither.
