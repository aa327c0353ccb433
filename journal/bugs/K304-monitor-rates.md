# K304: Jaeger's Monitor routes gave up to 20 times the true rate

**Found by** an independent tester (a model).

**How it showed.** A steady 20 a second gave `21.1, 20, 20, 20, 20, 400` when `endTs` was not round.

**Cause.** A whole step's count was divided by the part of it that was asked for.

**Fix.** It is divided by the part of the step that was observed.

**Test.** The Monitor routes' test in `jaeger.rs` now also asks for periods that are not round.

**Left.** The first and the last point are means over whole steps, which reach beyond the period.
