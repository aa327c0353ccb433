# K1005: the status was sound while one site alone had the data

**Found by** two independent testers (models), with three nodes in each of two sites. One site was down for 20 s. The status showed 0 blobs short of copies 2 s after its return.
The other site was then stopped, and 4,800 of 4,800 acknowledged spans were out of reach.

**Cause.** Three copies fit in one site, and copies were counted and not zones. They spread as a mere move: after 60 s, at an eighth of the rate of repair, and with no figure to show it.

**Fix.** A blob whose reachable copies are in one of several zones is short of copies, in the status, the metric and its alert. Repair copies it after 3 s and at its full rate.
The same mistake was in two more places: a drain could end with a site's last copy on the node that leaves, and the catalog let a node give up such a copy as a spare.

A holder that is merely down still counts when repair decides whether to hurry. Otherwise each restart in a site of two nodes would copy a quarter of all data.

**Tests.** `blobs_that_one_site_alone_has_are_short_of_copies_until_the_other_has_fetched_them`, `a_sites_last_copy_is_not_given_up`, and those seeds from 200,000,000 that wait for a sound status and then lose a site.

**Cost.** While one of two zones is down, all blobs count as short, even once the other has three copies of each.
