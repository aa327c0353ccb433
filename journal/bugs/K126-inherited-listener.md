# K126: a server's requests went to a command that it ran

**Found by** an independent tester (a model).

**How it showed.** While the command ran, 44 to 95 of 100 requests went to the service `sh`.

**Cause.** A search for any socket recorded the process as the holder of all its sockets, inherited listeners included.

**Fix.** A listener stays with its program for as long as that still holds it.

**Test.** "an inherited listener" in `capture/checks/changes.py`.

**Cost.** While such a command runs, the server's descriptors are read four times a second.

**Left, and not taken.** Preferring the eldest holder would name a supervisor that opens sockets for its children.
