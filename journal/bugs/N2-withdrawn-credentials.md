# N2, N3, U26: a credential outlives its withdrawal, or gives too much

**Found by** an independent tester (a model). The project already knew of N2, N3, U26. No fix has been tried yet, beyond what 0.3.0 has. Causes are from reading, and none is confirmed by a fix.

## N2

**How it shows.** All agents share one token, so any of them can ship spans as another host, and fetch any zone's rules.

**Cause.** A host is only a name, with no credential of its own.

**Scene.** `access/any_agent_speaks_for_any_host`. One run ended:

```
100 of 100 forged spans are stored as the host's own; another zone's rules were sent
```

## N3

**How it shows.** A removed node's key can join again, as certificates neither expire nor can be withdrawn singly. Reads go on while the access log cannot be written.

**Cause.** The catalog keeps no list of withdrawn nodes.

**Scene.** `access/removed_node_joins_again`. One run ended:

```
the removed node's key is at work in the cluster again
```

## U26

**How it shows.** A browser that trusts `authority.pem` trusts it for every site. On Kubernetes, agents can read all pods' specifications, and have `SYS_ADMIN` by default.

**Cause.** The authority's certificate has no name constraints (`access/src/authority.rs`).

**Scene.** `access/authority_vouches_for_any_site`. One run ended:

```
a client that trusts authority.pem accepts a certificate for bank.invalid
```
