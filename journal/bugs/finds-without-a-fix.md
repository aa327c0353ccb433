# Finds that have neither a fix nor a test

All are from independent testers (models). The causes come from reading.

| Find | Cause | Came with |
| --- | --- | --- |
