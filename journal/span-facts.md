# Changing the span once

## The problem

At `f070e7d` one new field of a span touched 16 source files, and 17 more of tests and rigs spelled spans out as literals. A batch's rows were positional, and an unknown
flag was an error. In a segment, a new context renumbered the old ones. So each stage dropped what it did not need, and later stages guessed it again: the export took the protocol from
a name and a port, blame took every status up to 16 for gRPC's, and 13 files compared methods with `"connect"`, `"unreadable"` or `"handshake"`.

Probes, TLS, queues, statements and search by id together needed twelve fields. They also had to arrive by a rolling upgrade, beside nodes that panic on a batch that they cannot read.

## Options

These were weighed on paper. Only the last was built.

| Option | Against it |
| --- | --- |
| Twelve more fields in each of the six formats | 72 pieces of code, and the thirteenth field costs as much as before |
| A self-describing row, such as protobuf's | A tag and a length for each field of each span, where a stored span has 25 bytes in all. Rows also stand in the way of working on columns |
| Arrow for batches and segments | A segment decodes one trace alone, from codes that are fitted to each operation. Arrow has nothing like it, and every released segment would need the old reader as well |
| A map of attributes on the span | The span stops being `Copy`, and each one allocates |
| **One struct of optional facts, listed once by tag** | The span grows in memory whether or not it has any |

## The design

`Facts` has two lists. Fields with few values, such as the protocol, make a **form** together with the set of numbers that are present. A batch or a segment keeps its forms in a dictionary,
so a span pays one index for all of them. In a segment that index is coded for each operation, which mostly has one form. Each field that differs from span to span is a number, in a column of its own.

A form has a bit for every number that it carries, known to the reader or not. That is what lets an older reader skip a column. It must also do so inside a segment's bit stream, where there are no lengths.

A span with no facts keeps the bytes that `f070e7d` wrote. In a segment the facts follow each trace's tree, and their dictionary follows the part's, where that release's reader does not look.
A batch with sections has version 3, which agents send only to a cluster at level 3.

An observed parent is stored as the distance back from the span's own id, which is short where ids count up. It only serves to build the tree, so segments leave it out. A join key for TLS [proved needless](inside-tls.md).

## Why 48 bits for an id

Six hours of the peak are 1.9 billion requests, with up to four ids each. With 32 bits nearly every look-up would find a stranger. With 48 it is one in 40,000, and 64 would cost two more bytes for each id.

## What went wrong

The messages between assemblers have a flag that means "fields follow that you may not know". The first version put the new flag for facts in that one's place. The test that adds an unknown field to a span caught it.

## Not done

A sign of blindness is still a span, though now of the typed kind `Exchange::Unread`. Labels reach the cluster once for each process, in a batch's section, and segments do not yet store them.
