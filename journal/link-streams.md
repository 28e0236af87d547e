# Which TCP streams join two gateways

One cubic stream collapses under loss. BBR does not, but every 10 s it cuts its window to four packets for over a
round trip, which costs rate and would delay small messages on the same stream.

Measured with `python3 -m benchmarks.links packet loss-1` (two gateways per site, 20 Mb/s, 80 ms; one run each, on a
loaded machine). Each variant also has a priority stream with cubic.

| Data streams per pair of gateways | No loss | 1% loss |
|---|---|---|
| one cubic | 18.84 Mb/s | 1.87 Mb/s |
| one BBR | 18.45 | 17.94 |
| one cubic, and one BBR for what it has no room for (chosen) | 18.92 | 18.12 |
| 16 cubic (chosen where BBR is refused) | not measured | 16.4 to 19.0 in eight runs |

The pair needs no mode switch: without loss the cubic stream always has room, and with loss it rarely has. The
channels accept the reordering between streams, so the link layer has no sequence numbers.

Gateways of one site use the same TLS sessions rather than the site's authenticated connections. That costs
encryption of little traffic, and saves a second code path.

Whether BBR is available was first tested on an unconnected socket. A route with `congctl lock cubic` applies only on
connect or accept, so such a session got two cubic data streams, and 18% of the loss-free rate at 1% loss. Each
stream's Hello now reports what its own socket allows: 96.7% (`benchmarks.suite link-loss --scale 0.3`, one run).
After the echo window was added, the same command gave 85.5% once, on a loaded machine.
