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

## What was built

A list of common route words names most routes at once, and can leak nothing, as with SQL verbs. The word before a
segment says whether values usually stand there. Every other word goes on trial and needs all the weak evidence
together: several callers, a quiet and uncrowded place, and an answer other than 404. Without the last, a scanner's
guesses would crowd a site's first segment for good.

People left in names, from a capture file:

| Traffic | 5aeb9ab | now |
| --- | --- | --- |
| 1,000 people under `/users/`, ten requests each | 128 | 0 |
| One heavy user at `/NAME` | 1 | 0 |
| Five people under `/users/`, seen by 49 callers | 5 | 0 |
| 1,000 people at `/NAME`, one with half of all visits | 1 | 0 |
| Five people at `/NAME`, seen by 49 callers | 5 | **5** |

The last is the same traffic as a site with five routes in another language. A list of given names would hide the
usual examples and few real user names, so there is none.

A cookie that changes would make one user look like many. So a credential counts as a caller only when it comes back
after another has been seen, which a replaced token never does.

## The price

Routes named whole from a single request, before any trial:

| Routes | First list, 1,500 words | Now, 1,800 |
| --- | --- | --- |
| Recordings of real frameworks, 24 | 23 | not held out any more |
| AWS's REST APIs (botocore), 6,398 | 55% | 60%, partly tuned on them |
| Paths in GitHub's API client (ghapi), 786, held out | | 70% |

The one miss in the first row was `/recs/{id}` on an inner service. It has one caller, so it could never have proved
itself. That led to the second kind of proof: eight different ids after the word, in requests that identify no user.
An unusual word with no id after it and one caller still stays `{id}` until a rule names it, and such routes then share
one model in the matcher.

A full English dictionary was not tried: it holds `mark`, `grace` and `smith`, and what people search for. The lists
are model-written.

## Other protocols

On an HTTP/2 connection joined midway, any POST with a dot and a capital passed for a gRPC method, so
`/users/Alice.Smith` became a name. It must now be spelled as `/package.Service/Method` is. The other protocols'
names already came from fixed lists.
