# Keeping people out of route names

## The problem

At 5aeb9ab any plain word was a name until its place had seen 16 others, and a word that got 8 ahead of the rest was a
name for good. With 1,000 people who made ten requests each, 128 stayed in names. The rule `/users/:name` was accepted
and hid nothing, and `/users/alice/` passed the rule `/users/{name}`.

## Why traffic alone cannot decide

| Evidence for "this is a route" | What defeats it |
| --- | --- |
| It is frequent (5aeb9ab) | One heavy user |
| Many connections or addresses use it | A proxy hides real callers and a pool invents them. An inner service has one caller |
| Many users use it | A page that everyone looks at |
| Its place has few words | A service with few users |

Only the first was built; the others fail on paper. A thousand requests for `/orders` on one connection and a thousand
for `/alice` differ in nothing but the word. So something has to know words.

## The first design

A list of common route words names most routes at once, and can leak nothing, as with SQL verbs. The word before a
segment says whether values usually stand there. Every other word goes on trial and needs all the weak evidence
together: several callers, a quiet and uncrowded place, and an answer other than 404. Without the last, a scanner's
guesses would crowd a site's first segment for good.

People left in names, from a capture file:

| Traffic | 5aeb9ab | first design |
| --- | --- | --- |
| 1,000 people under `/users/`, ten requests each | 128 | 0 |
| One heavy user at `/NAME` | 1 | 0 |
| Five people under `/users/`, seen by 49 callers | 5 | 0 |
| 1,000 people at `/NAME`, one with half of all visits | 1 | 0 |
| Five people at `/NAME`, seen by 49 callers | 5 | **5** |

The last is the same traffic as a site with five routes in another language. The dictionary, below, closed it.

A cookie that changes would make one user look like many. So a credential counts as a caller only when it comes back
after another has been seen, which a replaced token never does.

## The price

Routes named whole from a single request, before any trial:

| Routes | First list, 1,500 words | 1,800 |
| --- | --- | --- |
| Recordings of real frameworks, 24 | 23 | not held out any more |
| AWS's REST APIs (botocore), 6,398 | 55% | 60%, partly tuned on them |
| Paths in GitHub's API client (ghapi), 786, held out | | 70% |

The one miss in the first row was `/recs/{id}` on an inner service. It has one caller, so it could never have proved
itself. That led to the second kind of proof: eight different ids after the word, in requests that identify no user.
An unusual word with no id after it and one caller still stays `{id}` until a rule names it, and such routes then share
one model in the matcher.

These lists are model-written.

## The dictionary

Any word could still prove itself: five people at `/NAME`, one at `/api/NAME` with a single caller, or `/NAME/123`. No
traffic tells those from routes, so only the word can.

| Option | Why not |
| --- | --- |
| No trials: common words and rules only | Simplest, but `/warenkorb` and every other ordinary word outside the 1,800 would need a rule |
| A list of names to hide | Hides `alice`, and no handle such as `xk_rider`. What is unknown must be hidden |
| Siblings that answer alike, or a word that is echoed in the answer | One user alone at a place has no sibling, and answers may be compressed. Each is a hint, and "never" needs a proof |
| Look for the word in the service's own code | Sound, but not for capture files, proxies or jars, and the agent would read services' files |
| **Only words of a dictionary without names go on trial** | Built. The others were not |

Each word alone at `/WORD`, with nine requests from nine callers, in a capture file. The lists were held out.

| Words | Named before | With the dictionary | And without names that words spell by chance |
| --- | --- | --- | --- |
| Given names of all Faker's locales, 16,327 | all | 272 | 263 (1.6%) |
| Family names, 14,598 | all | 351 | 334 (2.3%) |
| Segments in GitHub's API client, 379 | all | 349 | 351 (93%) |
| Segments of AWS's REST APIs, 4,088 | 4,047 | 3,615 | 3,638 (89%) |

The last column also takes plurals of coined words, a change made after seeing GitHub's misses. The names that are left
are nearly all plain words, such as `raven` and `butcher`; a few, such as `latesha`, are two route words run together. The routes
that are lost are products (`dependabot`), words that are also names (`grant`) and long runs (`submitservicejob`).

`dictionary/english.txt` is SCOWL's English, American and British words up to size 40, of four lower-case letters or more, and up to size 60 of five or more. Left out
are its capitalised words and proper names up to size 80, the given names of Debian's `miscfiles`, regular inflections, and most
words in -ly, -ness and -iest. `names.txt` is those of the names that the rules still spelled, such as `car` + `roll`, less
products and words like `romanization`. `dictionary/other.txt` is model-written.

`names.txt` also has each listed or spelled word that is a given name or one of the 20,000 commonest family names of the
US Census of 1990, or a name in Faker, less about 100 that are likelier as routes. [K13](bugs/K13-names-in-routes.md) has
the figures since, and [trade words](bugs/trade-words.md) those for the larger dictionary.

## Other protocols

On an HTTP/2 connection joined midway, any POST with a dot and a capital passed for a gRPC method, so
`/users/Alice.Smith` became a name. It must now be spelled as `/package.Service/Method` is. The other protocols'
names already came from fixed lists.
