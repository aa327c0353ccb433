# K427: a receiver's new password dropped the notices that it was owed

**Found by** an independent tester (a model).

**How it showed.** A receiver refused an incident's end with 401. With the new password it never got that end, and was no longer listed as untold.

**Cause.** A receiver was known by its whole address, and a new one is told nothing of the past.

**Fix.** One that replaces another of its kind, host and port takes over what that was owed. It still gets a new number, so that the previous release applies the order alike.

**Test.** `a_receiver_with_a_new_password_is_still_owed_its_notices`.

**Cost.** Another channel of the same chat service gets the notices that the old one had refused.
