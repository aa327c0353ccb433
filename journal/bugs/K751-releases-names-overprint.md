# K751: releases' names printed over each other

**Found by** two independent testers (models), in a browser.

**Cause.** Each name was taken to need a fifth of its chart, whatever its length and the chart's width. The last one reads leftward, into the room of the one before.

**Fix.** A mark is as wide as the room that its name has, and a longer name ends in an ellipsis. Two that face each other share their gap.

**Test.** "releases' names keep apart and within their chart", in `ui/tests/truthful.test.js`, at 375 and 1,280 px.

**Cost.** A cut name is whole only in the read-out under the pointer.
