# Finds that have neither a fix nor a test

All are from independent testers (models). The causes come from reading.

| Find | Cause | Came with |
| --- | --- | --- |
| After an override from a lagging node, a write-off counted fewer spans than it reported in 2 of about 18 runs | Perhaps the second `take_back` in `restore_sealed`. It could not be repeated at will | Unknown |
