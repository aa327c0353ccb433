# K1201: a starting agent hides calls on Unix sockets

**Found by** an independent tester (a model), who restarted an agent under nginx and PHP-FPM.

**How it showed.** In four starts, 68 to 317 requests lacked their call to PHP, in no gap and with no note. Up to 80 of them were rated 0.98 or more.

**Cause.** The ring of packets opens first, and the restart's gap ends there. The probes load 0.3 to 2 s later, and nothing declared the time between.

**Fix.** That time is a blind spot of the whole host, of the kind that an agent without probes has for Unix sockets. No record of those calls exists, so a request that made one and a request that made none get the same note.

Opening the ring last would have lost those requests whole. Declaring a loss would have made every answer about an agent's start partial.

**Cost.** All of a host's requests in those moments are unsure.

**Test.** The tester's scene, `starting-agent-hides-unix-calls`.

**After.** In one run of the scene, 274 requests lacked their call, and 272 of them had the note. The other two were not traced.
