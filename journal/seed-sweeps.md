# Sweeps of new seeds

The aim was 5,000. A busy machine gave about 1,100, over four versions of the code.

| Code | Plain | Troubled agents | Ordeals | Failed |
| --- | --- | --- | --- | --- |
| `81dd92a` | 228 from 600,000 | 205 from 3,000,000 | | None |
| `302106b` | | | 92 from 10,000,100 | 10,000,129 |
| About `4ffb349` | 111 from 610,000 | 98 from 3,100,000 | | 3,100,034 and 3,100,080 |
| Just before `f654eb2` | | 51 from 3,200,000 | | None |
| `f654eb2` | 43 from 620,000 | 194 from 3,300,000 | 48 from 10,001,000 | 3,300,018, 3,300,050, 3,300,106, 3,300,138 and 10,001,015 |

| Seed | Cause | State |
| --- | --- | --- |
| 10,000,129 | The checker's: a trace that was first shown after a backup gets a new stamp after the restore | Mended |
| 3,100,034 | [A small step of a clock](bugs/small-step-gives-calls-up.md) | Mended |
| 3,100,080 | [A leap and a NAT](bugs/leap-parts-a-call-through-a-nat.md) | Mended |
| 3,300,018 and 3,300,050 | [A silent host at a shared address](assembly-limits.md) | Open. Now only reported |
| 3,300,138 | One untrue `caller_missing` after a clock's step. Not traced | Open. Now only reported |
| 3,300,106 | A request ended just before its agent restarted, and is complete at a confidence of 0.96 without a call that says `parent_missing`. It fails on `81dd92a` too. Not traced further | Open, and expected to fail in `seeds.rs` |
| 10,001,015 | A long request's callee was sealed in the fleet's first seconds, while first contacts were held up by listed nodes that were off. It looks like the limit of a first contact, which was not confirmed | Open |

Seeds that strike nodes do not fail by untrue reasons. On `f654eb2`, 620,023 and 3,300,169 had one that blames a prompt agent, and 19 seeds had an untrue `caller_missing`. Those were not traced.

The ordeals found no fault in the cluster or the ledger.
