# K571: the chart no longer founded a cluster with the earlier image

**Found by** an independent tester (a model), in the mend of K208.

**Cause.** The founding Job passed options that the earlier release refuses.

**Fix.** An installation passes its Secret in the environment. An upgrade has the Job only if Helm finds the order unspent, or no Secrets.

**Test.** `an_installation_passes_only_options_that_the_earlier_image_knows`.
