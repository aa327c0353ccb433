# Finds that have neither a fix nor a test

All are from independent testers (models). The causes come from reading.

| Find | Cause | Came with |
| --- | --- | --- |
| A caller begins to answer its callee's usual 404 with 500, and 99% of traces name the callee at 0.5. The headline is right | What is usual is not learnt from requests that end in a 4xx | `01a738f` |
| A scan or HAProxy's `ssl-hello-chk`, beside a dip in traffic, gives "Connections fail before they carry a request". A scan of 900 ports made 5,400 marks | The marks and the loss need not share their time or port | `a100894` |
| Java's TLS 1.3 request of exactly 2 bytes gives no span | It has the size of a padded goodbye | `bcd351b` |
| After an override from a lagging node, a write-off counted fewer spans than it reported in 2 of about 18 runs | Perhaps the second `take_back` in `restore_sealed`. It could not be repeated at will | Unknown |
