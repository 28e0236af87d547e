# Link bytes of small results

## Problem

With units of 0.1 s, a worker sends each 8-byte result in a batch of its own. That took 105 bytes of the link toward the
master: 29 for its record, and the rest for packets that held one or two records, and for their acknowledgements.

## Options

640 workers at three sites for 15 s; IP bytes toward the master per remote result, start-up included. One run each.

| Change (cumulative) | Units of 0.1 s | 0.3 s | 2 s |
|---|---|---|---|
| Release 0.2.0 | 105 | 181 | 354 |
| The relay holds results for up to 200 ms; consecutive batches share a record; each keeps 4 bytes of its checksum | 28.2 | 48.8 | 172 |
| One whole checksum for the record instead; a repeated payload size is omitted | 23.2 | 43.2 | 176 |

Half a checksum was dropped because it is the only guard against a fault of the codec, and a shared one is both stronger and
smaller. The longer units also paid for a report of each execution, and for probes, handshakes and heartbeats, which cost the same
per second whatever is sent.

Run times and peak memory then raised the first figure to 33. Longer batches gave 31.9, and omitting the counts and the memory
when they equal those of the worker's previous batch gave 27.0.

A delay in the router, as in Nagle's algorithm, would have been simpler, but it would also delay the last results of
every round. The relay knows whether the site has queued units, and waits only then. Results that it holds do not count
toward the backlog, because the dispatcher takes an acknowledgement that is 50 ms late for a full link.
