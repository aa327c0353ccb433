# K640: the demo's browser test opened a message before its sender was stored

**Found by** CI. The tree's root was `warehouse`, and not `gateway`.

**Cause.** The test opens the mailer's newest trace, and those of its two senders are sealed apart from it. Asked within 0.1 s, 63 of 122 such trees lacked a sender, and 62 of 121 in `1cf00ac1`. Asked again 9 s after the last, none did.

**Fix.** The test waits the 10 s in which a trace must be final, and loads the page again. It asserts the same.
