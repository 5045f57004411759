# Noticing a cut link on a saturated gateway

A trace of `BenchmarkOverload/link` showed that the monitor's ticks, its probes' replies and their handshakes all waited in
the run queue, for up to seconds. Probes now use persistent connections, are pipelined, and are polled without waiting.
