# K13: people's names became route names

**Found by** an independent tester (a model).

**How it showed.** Five people at `/NAME` whom everyone visits were five routes. After the dictionary was added, so was
anyone whose name is a word, such as `raven` or `butcher`.

**Cause.** Traffic cannot tell a person from a route, so only the word can. The dictionary left out only words that its
source also lists with a capital, and each word was judged without its neighbours.

**Fix.** 1,377 more names are never named. A dictionary word is not named while most unknown words at its place are in
no list: that holds of nearly all names, and of few routes.

Each name had nine requests from nine callers, in a capture file. The held-out names were not used to make the lists.

| Named, of | Before | After, alone | After, five at one place |
| --- | --- | --- | --- |
| 5,163 given names of the US Census | 94 | 25 | 24 |
| 6,000 other given names, held out | 36 | 37 | 11 |
| 6,000 rarer family names, held out | 182 | 175 | 56 |

| Routes named whole, of | Before | After |
| --- | --- | --- |
| 7,808 of AWS's REST APIs | 5,817 | 5,750 |
| 812 of GitHub's | 620 | 620 |

**Tried.** Naming only common words was not built: it would hide `/warenkorb`, and still name a user called `page`.
Taking the names out of the stems' lookup let `ringolds` pass as two words run together, so a name's inflections are
still refused there.

At first any answer but 404 counted against a place, and overruled proved words: three of a scanner's guesses took the
names of busy routes. Now only a success counts, and a proved word stays.

**Cost.** An unusual route among a majority of unlisted ones, such as products' names, is `{id}` until a rule names it.

**Test.** `a_name_that_is_also_a_word_is_not_named` and `a_word_among_names_is_a_name_and_one_among_routes_is_a_route`.

**Left.** A user called `page`, or a lone one called `walrus`, sends the very bytes that a route of that name does, so
no fix can hide one and keep the other. `known_issue_a_lone_handle_that_is_a_plain_word_is_named` shows it. A route rule
hides it.
