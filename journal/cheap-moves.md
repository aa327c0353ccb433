# A move rewinds nothing, and ends no live window

Hosts move most when nodes are short of time, and each move cost all workers seconds. The trial is five nodes of one core after a cut of 30 s, with about 400 moves in 50 s.
It sealed 0.19 to 0.55 of the load, against 1.77 with no moves.

## The rewind

| Option | Why not, or why |
| --- | --- |
| Move no host in a backlog | A tester's patch sealed 1.17 of the load. A node that is really slow keeps its hosts, and all go at its pace |
| Copy what the matcher holds into the checkpoint, and begin at the next batch | The slow giver must decode those batches again, and the heir's matcher gets the spans without their batches' lists of what was open. The batches must stay too, in case the giver is lost, so each span needs guarding against a second linking |
| Read the linked batches again as before, and count the host as past them | Chosen. The heir's matcher gets exactly what it got before, so no answer changes. Decoding is a small part of linking |

The giver's last progress stands until the heir has come as far. A new view forgets that progress, so the batches then count as unlinked again.

## The live window

| Option | Why not, or why |
| --- | --- |
| Fence off only the trees that hold the giver's spans of the host | Most traces of the last seconds pass through some moved host, and would wait for the backlog |
| Let the giver keep the host until the live window ends | Only an owner reads a host's batches, and a starved node must be rid of the present above all |
| Lend as the backlog pipeline does | Chosen |

Which batches are lent is carried in the checkpoint, and not worked out again from their times: one old batch among them would make the heir's backlog pipeline link spans that the giver's live one may still commit.

With both changes the trial's backlog was gone 26 s after the heal, while the moves went on. They were not measured apart.

## What a move still costs

The heir's matchers begin from saved models, at several times their usual cost for some seconds. The horizon stands still from the giver's last step until the heir has loaded the checkpoint.
