# K464: an app's unread requests bore its manager's name

**Found by** running `.ci/checks/agent` again and again on busy cores.

**How it showed.** With probes, 2 of 120 requests to an app under a manager such as PM2 were the manager's.

**Cause.** A request that nobody has read yet goes to the program that listens, and keeps that instance once a batch has listed it. The agent waits for the true reader only on a port that is known to be shared.
Only looks at sockets taught it that, and with probes it makes none. So every request of a frozen or slow app was its manager's.

**Fix.** A reader that a probe has seen teaches it too, and is the guess for the next request. In a listener's first 2 s, its requests wait as on a shared port until some process has taken one.

**Test.** "a manager's frozen app" in `workers.py`.

**Cost.** One search for each port's listener, also with probes. A server with children that is frozen from the start holds the watermark back for a second.

**Left.** An app that has been frozen since before the agent began still has its manager's name.
